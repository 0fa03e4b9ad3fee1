# This release's commands called a healthy board of 0.1.0 out of reach

**Found by** independent testing of the operator's tools.

**How it showed.** `demand`, `slash`, `statement` and `bond show` exited 3 until two board nodes were upgraded.

**Cause.** They [ask every node](status-believes-one-board-node.md) how the board stands, by the call for amendments, which 0.1.0 lacks.

**Fix.** A node that has no such call is asked for its status. That counts only if it shows no amendment.

**Cost.** While a deployment has no amendments, a node that takes no connection is tried twice.

**Test.** `CanvassTest.nodesWithNoCallForAmendmentsAreBelievedOnlyWhileThereAreNone`.
