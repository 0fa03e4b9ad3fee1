# `pause` said that all was sealed while an added lane went on

**Found by** independent testing of the operator's tools.

**How it showed.** A replica that had not reached the board since its start took the order, and passed it only to the founding lanes. Switching the log off then cost the bond.

**Cause.** `Control.give` went by that node's own count of lanes. So did `resume` and `down`.

**Fix.** Each leader replies with the lanes that it knows of, by the status on which it judged its windows and by what its lane has ceded. The order is repeated until it has covered them all. A node that cannot reach one of them fails the order.

**Cost.** One more round of calls at a node that is behind.

**Test.** `AddedLanesTest.aNodeThatMissedTheStepPausesAndResumesEveryLane`.
