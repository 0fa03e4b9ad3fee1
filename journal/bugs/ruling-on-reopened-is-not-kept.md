# A bank's word against a ruling on a reopened transfer is filed in silence (open)

**Found by** independent testing of the recent fixes to payments. It is a hole in [an earlier fix](accepted-after-rejected-is-silent.md).

**How it showed.** A file bank rejected a transfer and then accepted it, and a person ruled `rejected`. A further ACSP left no note, and the payout stayed `rejected`. After a ruling of `executed`, a further rejection left none either.

**Cause.** A reopened slot reads as unwitnessed and not as forgotten, so `Inquiries.rule` records the ruling without asking the rail. The directory never keeps it.

**Why it is open.** There was no time to try a fix. The ruling should pass through the bank's `admit`, and be kept under the accepted attempt.

**Test.** `DoubtsTest.aRailIsAskedBeforeARulingOnWhatItsBankAcceptedAfterAll`, expected to fail.
