# A late report of a settlement made a returned wage read paid

**Found by** independent testing of 0.5.0's connectors on real processes.

**How it showed.** A file bank settled a wage and sent it back an hour later. The settlement's report reached the inbox last. The wage went from `returned` or `rejected` to `paid`, and its reissue was refused.

**Cause.** `Disputes` took the order of filing for the bank's order. Only acceptances were compared by the reports' own times.

**Fix.** A report tells the ledger nothing if the bank's times show that a filed one has outdated it. That goes for the reverse too, where an old rejection made a paid wage `returned`, and so invited a second payment. A person still gets the note. Equal or missing times fall back on the order of filing.

**The fix caused two bugs,** which its tester found. An outdated report was still filed, so the bank's newest word then passed for a repeat of it, and a paid wage stayed `rejected`. And a later word on the whole file hid a transfer's return.
Now a word that names the transfer counts if its time is the latest, however it is worded, and only such a word outdates a return.

A second tester found that an outdated settlement still lent its name to a later word on the whole file, which is mended too.

A third found that a bank's second return was lost, and [the rule was then replaced](second-return-reads-paid.md).

**Test.** `LaterReportsTest.aReportThatComesLateOverrulesNoNewerOne`.
