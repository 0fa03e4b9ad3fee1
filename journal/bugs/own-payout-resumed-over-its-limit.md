# A caller could resume its own payout over a limit

**Found by** using the product. No release had it.

**How it showed.** An engine whose token had both `pay` and `approve` sent a payout over the limit, resumed it, and it was paid. The operator's own token has both.

**Cause.** Resuming checked the scope alone. Only a batch's approval compared the caller with the senders.

**Fix.** The lane's leader leaves out each payout that is over a limit and was logged by the caller who asks. If it resumes nothing for that reason, the answer is a 403, `own_payout`. A request that also names other payouts resumes those, so one of the caller's own holds up no other.

Payouts that wait for any other reason are resumed by their sender as before. Release 0.2.1 had no limits, so its programs meet no change.

**Test.** `LimitsTest.onlyAnotherCallerResumesAPayoutThatIsOverALimit`.
