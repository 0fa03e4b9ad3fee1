# A blocked payee was never rejected while other wages were refused once and then paid

**Found by** independent testing of the bank connectors. No release has it.

**How it showed.** A bank refused every sixth wage once with `MS03`. One payee always drew `AC06`, and still read `not_sent` after 128 s. No money was at risk.

**Cause.** Since 59619d76, the execution of any refused payment made the next rejection wait 25 s for a block of the payer to come back. One in each wait was enough for ever.

**Fix.** `Refusals` remembers the kinds of fault that each payment drew, and expects only those back. After a run of ten refused payees it still expects any.

**A fix that failed.** Counting only the codes that can be the payer's changes nothing, since `MS03` is one.

**What that broke.** [A block that came back under another code](block-back-under-another-code.md) rejected wages.

**A second fix.** A payee whose code was of the same kind as the passing ones still waited until those paused. So each payment now counts its rounds: the times that it was refused again after an execution. It is spared no more once it has ten, and four more for each round of the paid payment that had most. Blocks of the payer hold a whole backlog up alike, so each wage of it that is paid raises the bar.

| Not chosen | Why |
| --- | --- |
| A fixed cap on how often a payment is spared | It rejects the end of a backlog that drains by one between blocks. |
| Counting tries | One long block would do. |

**Cost.** Such a payee waits for ten executions at least. This entry first said that it takes ten brief lifts of the payer's block to reject a sound wage. That holds only while refused payments are executed too. Otherwise [it takes one or two](one-lift-rejects-a-short-backlog.md).

**Tests.** In `BlockedAccountTest`: `passingRefusalsOfOthersDoNotSpareABlockedPayee` and the four after it.

Release 0.5.0 replaced this rule and its tests: see [what a bank means](../what-a-bank-means.md).
