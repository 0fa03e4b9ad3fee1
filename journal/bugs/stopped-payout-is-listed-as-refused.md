# A stopped payout was listed as `refused`, and its batch did not count it

**Found by** independent testing of release 0.5.0, on real processes.

**How it showed.** The gateway was down as a stop met a backlog. 50 s later the payout read `refused`, so its own sender could resume it. Even when it read `over_limit`, `batch show` left it out.

**Cause.** The reason was only in the listing, which is dropped if the ledger does not confirm the parking.

**Fix.** The book has a bit for it, which outlasts the stop, the leader and any change of outcome.

**Cost.** A new kind of note and a new field of a page, used only after `upgrade finish`. Until then the reason is in the leader's memory.

**Test.** `StopGateTest.theBookKeepsTheCauseThroughALiftingAndANewLeaderAndItsBatchCountsIt`.
