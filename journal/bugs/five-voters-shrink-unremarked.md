# `member remove` took five voters down to three without a word

**Found by** reading, beside the ceremony, which wants `--fewer-replicas` for that.

**Cause.** The command knew only the floor of three.

**Fix.** Its answer says that a group needs five to survive a failure during a repair, whenever fewer are left.

It does not refuse. A group does not record how large it was founded, and one of three that moves to new machines by the manual goes from six through five and four to three.

**Cost.** None.

**Test.** `OperatorTest.aRemovedNodeStopsServingAndCanBeAddedAgain`.
