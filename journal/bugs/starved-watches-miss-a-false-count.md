# An operator starved the watches until a false count was too old to name

**Found by** independent testing of demands and evidence.

**How it showed.** The log gave one window only by range answers, each just in time. The watches met a false root after 4 hours, and the bond stood. A window that had cost a bond held them up until a person came. A restart began a search anew, and a harmless wrong root used up another's time.

**Cause.** The time to name a seal ran from the seal, whatever the watches could see.

**Fix.** A watch that falls behind complains. The clock then stands until four parties hold the entries. [The design](../pace-of-the-audit.md) has the options and two tries that failed. An operator that has lost a bond needed [a second fix](watches-starved-behind-a-lost-bond.md).
A search saves each step. A watch gives up a missed window once a new bond has worked for two deadlines. A root with junk in a bucket now costs the bond.

**Cost.** Level 5, a second pledge, and four board calls. Past counts are kept for 50 deadlines in place of 26, and none is dropped until two board nodes have been upgraded. Any account can make the parties store hours of entries.
`pause` no longer counts an older watch. Entries that turn up over 20 minutes after a new bond need the watch to copy its lane again.

**Tests.** `CheatTest.aCheatThatSetsThePaceOfEveryAnswerAndDeliveryLosesItsBond` and the three after it, `ComplaintRulesTest` and `DeliveryTest`. On real processes with a deadline of 6 s, a lane that had not delivered for 52 deadlines then delivered, and two watches copied it from the parties alone and convicted.
