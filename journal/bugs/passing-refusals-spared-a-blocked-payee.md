# A blocked payee was never rejected while other wages were refused once and then paid

**Found by** independent testing of the bank connectors. No release has it.

**How it showed.** A bank refused every sixth wage once with `MS03`. One payee always drew `AC06`, and still read `not_sent` after 128 s. No money was at risk.

**Cause.** Since 59619d76, the execution of any refused payment made the next rejection wait 25 s for a block of the payer to come back. One in each wait was enough for ever.

**Fix.** `Refusals` remembers the kinds of fault that each payment drew, and expects only those back. After a run of ten refused payees it still expects any.

**A fix that failed.** Counting only the codes that can be the payer's changes nothing, since `MS03` is one.

**Cost.** If fewer than ten wait, a block that comes back under a code of another kind can reject them.

**Still open.** A payee whose code is of the same kind as the passing ones waits until those pause. A cap on how often a payment is spared would reject sound wages under repeated blocks.

**Tests.** `BlockedAccountTest.passingRefusalsOfOthersDoNotSpareABlockedPayee` and the two after it.
