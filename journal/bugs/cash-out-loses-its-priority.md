# A cash-out whose first try failed waited behind the file

**Found by** the promise check, in a `payday` run (seed 9149) on four cores of a machine with a load of 330.

**How it showed.** The plan has no fault, but the starved log and ledger held 18 elections, and waits reached 78 s. Of 237 cash-outs, 16 were paid after half or more of the file, most of them at its very end.

**Cause.** A priority lived only in the request. Once the first try had ended, after 25 s or at `bank_down`, the payout joined the leader's backlog, which goes by slot.

**Fix.** The node that gives an instant payout back says so, and the book keeps that in a bit that was spare. Such payouts are a group of their own, and so have their own round. They go to the gateways as bulk, so that the backlog of an outage cannot fill the room of new cash-outs.

**What failed first.** The first answer was to give the CI job 16 cores and list the bug. A second reader objected that the test was right and that this changed its conditions, so it was taken back.

**Cost.** One more round for each bank that has such payouts. **Still open:** the priority is not logged with the decision, so it is lost with the node that has the payout in hand, or if the try ends in a doubt that is later freed.

**Test.** `BackedUpBankTest.aCashOutWhoseFirstTryFailedStillPassesAFile`. `soDoesOneWhoseNodeIsLostWithItInHand` is expected to fail.
