# `member remove` took five voters down to three without a word

**Found by** reading, beside the ceremony, which wants `--fewer-replicas` for that.

**Cause.** The command knew only the floor of three.

**Fix.** Its answer says that a group needs five to survive a failure during a repair, whenever fewer are left.

It does not refuse, and no promise needs it to. Three or four voters lose nothing confirmed and keep their majority, and a removal that would cost either is refused or waits. They only stop at a
second failure during a repair, as every group that was founded with three does. A refusal would break the manual of 0.2.0: a group does not record how large it was founded, and one of three that moves to new machines by the manual goes from six through five and four to three.

**Cost.** None.

**Test.** `OperatorTest.aRemovedNodeStopsServingAndCanBeAddedAgain`.
