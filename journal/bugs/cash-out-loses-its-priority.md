# A cash-out whose first try failed waited behind the file

**Found by** the promise check, in a `payday` run (seed 9149) on four cores of a machine with a load of 330.

**How it showed.** The plan has no fault, but the starved log and ledger held 18 elections, and waits reached 78 s. Of 237 cash-outs, 16 were paid after half or more of the file, most of them at its very end.

**Cause.** A priority lived only in the request. Once the first try had ended, after 25 s or at `bank_down`, the payout joined the leader's backlog, which goes by slot.

**Fix.** The priority is logged with the decision, as a third value of the byte that said whether the engine had asked for a payout. The book keeps it in a bit that was spare. A node that gives back an instant repeat of a bulk payout sets the same bit. Such payouts are a group of their own, and so have their own round. They go to the gateways as bulk, so that the backlog of an outage cannot fill the room of new cash-outs.

**What failed first.** The first answer was to give the CI job 16 cores and list the bug. A second reader objected that the test was right and that this changed its conditions, so it was taken back. The second was to have only the node that gives a payout back set the bit. That lost the priority with the node, and whenever the try ended in a doubt that was later freed.

**Cost.** One more round for each bank that has such payouts. No record grows, and older ones read as they did.

**Test.** `BackedUpBankTest.aCashOutWhoseFirstTryFailedStillPassesAFile` and `soDoesOneWhoseNodeIsLostWithItInHand`, and `BookTest.aCashOutThatIsFreedFromADoubtKeepsItsPriority`.
