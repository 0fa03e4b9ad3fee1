# An undo after a refund that was made under 0.3.0 was not listed

**Found by** reading the code, during [the fixes of refunds](first-fixes-of-refs-left-six-holes.md).

**How it showed.** In a test, a claw-back was listed and resumed as 0.3.0 did it, and the return was then undone. The worker had the wage and the refund, and nobody was told.

**Cause.** That release kept no amount for a resumption, and the events were read only while something was owed.

**Fix.** The review of an older release's decision reads the events. One that was resumed from `ref_returned`, and fits again after a later change to its sources, is listed once as `over_ref`.

**Cost.** One more question to each lane in such a review.

**Test.** `ChangedOutcomesTest.aPersonHearsOnceOfAnUndoAfterARefundThatAnOlderReleaseAskedFor` fails without the fix.
