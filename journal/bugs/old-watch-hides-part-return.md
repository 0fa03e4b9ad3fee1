# A watch of 0.2.0 signed a payment as plainly paid, though a part had come back

**Found by** independent testing of the operator's tools.

**How it showed.** After the log and the ledger were upgraded, and before the pinned watches were, a statement was "Complete and verified" and showed 10.00 as executed. 4.00 of it had come back.

**Cause.** The ledger answers an older watch in the older format, which has no room for a part, and it sent the bare outcome `paid`.

**Fix.** That format says `unknown` for such a payment.

**Cost.** The worker learns that payment's outcome only from an upgraded watch. `status` does not name a watch that runs the older release.

**Test.** `OlderWatchesTest`
