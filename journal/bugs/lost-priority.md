# On three lanes or more, a whole file was treated as cash-outs

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** A piece of 256 decisions reached each leader as 85 cash-outs.

**Cause.** The priority was worked out again from the length of whatever reached the leader.

**Fix.** It is set at the door, and a forwarded list names it. See [Priority](../admission.md#priority).

**Test.** `PriorityTest.aFileStaysBulkHoweverItIsCutUp`.
