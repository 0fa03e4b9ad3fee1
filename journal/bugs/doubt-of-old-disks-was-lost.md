# A lane forgot that it had to ask the ledger, and paid twice

**Found by** the tester of [the first fix](two-old-disks-pay-twice.md), on real processes. The other two ways were known from reading.

**How it showed.** Four replicas of five went on from two old disks while the gateways were down. One follower stalled over the pressed seal. It alone then had no doubt, and once it led, a forgotten payout's repeat was paid in a new slot.
The same followed if all four restarted, or if the log had no token for the gateways.

**Cause.** Each replica kept the doubt in memory, and took its slot from its own next one, which the seal had moved past the payment. No token counted as no payment.

**Fix.** The doubt is [in the lane's log](../asking-the-ledger-after-a-short-round.md#where-the-doubt-is-kept), and only the ledger or a person ends it. No token counts as silence.
A question that hangs is silence too. That may be why `AbsentReplicaTest` once missed a seal at a load average of 250, but that run was not traced.

**Tests.** `OldDisksTest`, from `aFollowerThatSleptThroughTheSealKeepsTheDoubt` on, and `ColdStartTest.aShortRoundIsRememberedUntilACommandFollowsIt`.
