# A crowd of long cancellations stopped all other work

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** 100 callers cancelled 10,000 ids each. None succeeded, other banks' backlogs stopped, and look-ups stayed dead for minutes. Long polls of the feed outlived their connections.

**Cause.** The same unbounded queue as in [the burst of lists](list-burst-with-one-replica-down.md).

**Fix.** `BoundedReads` keeps long and short questions apart, and refuses what it has no room for. A long poll ends when its caller leaves. See [No caller can cost the bond](../admission.md).

**Test.** `CrowdedReadsTest.ofACrowdOfLongCancellationsSomeSucceedAndTheRestAreRefusedAndOtherWorkGoesOn` and `aLongPollOfTheFeedEndsWhenItsCallerLeaves`, both written after the fix. The first found [a part of the fault that was left](long-lists-weigh-one-item.md).
