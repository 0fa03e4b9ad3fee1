# A node that had missed a change of seats stopped the board after a power cut

**Found by** the simulator, with seed 930051 and `--grow`. One board node was down while a seat changed hands. Then the other six lost power. With all seven up again, the board made no block.

**Cause.** Every lock bore the new node's signature, so the absent node dropped every stance, and the roll call waited for it. It learnt of amendments only under a certificate, which needed the roll call. A person could end that with `amend fetch`, but nothing said so.

**Fix.** A board node that has had no certificate for ten polls does what that command does. It takes a change of seats that two nodes have saved, and five seats have signed. The simulator only models how nodes hear of amendments, so its model has the same rule.

Three tries on real processes did not show the bug. Restart marks let the nodes resume, or two nodes had older locks, from which the absent one replayed the change. With no marks and the new signature in all six locks, the board was still stopped after 90 s. With the fix it was ready after about 36 s, on a busy machine.

**Cost.** While the board is stopped, each node asks the others every 5 s or more.

**Test.** `RosterTest.withNoCertificateANodeLearnsOfTheChangeFromTwoThatSavedIt`.
