# A cancelled payout left in a bank file that had not yet been fetched

**Found by** independent testing of the bank connectors, on real processes.

**How it showed.** A batch's file lay in `ready`. The operator froze the bank, cancelled the batch and lifted the freeze. The cancellation said that all 20 had left, and `fetch` then handed them out. The same held for `waiting`, and for cancellations by id or receipt.

**Cause.** A claim counted as having left. Nothing between the claim and the hand-over asked about a cancellation, and the ledger was not told of a batch's.

**Fix.** The log recalls what it cancels, which marks a held slot in the ledger, as the cancellation of a receipt already did. Before a gateway joins or hands over a file, it asks the ledger to withdraw the transfers, under the name that they have while unsent. The ledger cancels the marked ones in that step, so each is either withdrawn or handed over, whatever was restored. The file goes back to `waiting`, and its other transfers leave under a new message id. The gateway that takes the recall searches its files at once, even under a freeze.

**Not chosen.**

- Going by parking alone. An engine may present the receipt of a payout that was parked for its age.
- Releasing the attempt and cancelling it afterwards. A holder who goes on presenting the receipt would claim it again in between, for ever.
- Rewriting the file under its message id. A restored list of its contents would have the bank's report settle the cancelled transfer too.

**What it broke.** [A rollback left files to send](rollback-leaves-a-file-to-send.md), and [cancellations could starve their neighbours](cancellations-starve-a-bank-file.md).

**What is left.** If the gateway that takes the recall does not serve the bank, or a receipt is cancelled at a gateway, the payment reads `at_bank` until its file's turn comes. A stuck file that a person sends on is not searched if 0.2.0 made it, or the ledger has another file's name for it.

**Cost.** A ledger command, `RECALL`, with its call and route. One more ledger write for each join and each fetch. A withdrawn transfer's neighbours may miss one run of the transport. At a file bank, a receipt whose cancellation met a doubt is cancelled even if its holder sends it again.

**Tests.** `FetchingTest.aCancelledTransferIsLeftOutAndTheOthersArePaid` and the four after it, `FileBanksTest.anAttemptIsWithdrawnOnlyAfterACancellationAndUnderTheNameThatItHas`, and `CancelledDoubtsTest.aPayoutInAFileThatIsNotFetchedIsCancelled`.
