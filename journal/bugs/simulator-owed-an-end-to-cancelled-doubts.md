# The simulator asked more of a cancelled doubt than the manual promises

**Found by** seeds 920023 and 920029 of `--rivals`, and seed 930029 of `--keys`.

**How it showed.** A payout was still in doubt 40 s after the last fault.

**Cause.** The rivals' check was wrong. In the two seeds that were traced, a partition swallowed a transfer to the bank with keys, and the gateway waited its 25 s for the answer. The engine cancelled the payout.
Only a resend can end such a doubt, and a cancellation bars that, so it goes to a person.

- In 920029 it was listed 33 s into the calm, but the rivals' engine knew no such ending.
- In 930029 the doubt began 31 s into the calm. The simulated log lists a doubt after 10 s, and did so 1 s after the check had given up. That was [the product's fault](doubt-reported-late-after-a-release.md).

**Fix.** The rivals accept a listing, for a doubt that they have cancelled at a bank with keys.

**Change that was undone.** Such a doubt was given 13 s beyond the 40 s to be listed. An independent reading found that this only moved a time limit.

**Wrong guess.** The timeouts 20 to 25 s into the calm looked like new faults. They were of requests from before it.

**Cost.** None in the product.

**Test.** `CancelledDoubtsTest.oneThatLastsIsListedAndIsPaidIfItsTransferHadArrived` already held the product's part.
