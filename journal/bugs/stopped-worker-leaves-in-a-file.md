# A stopped worker's wage left in a file that was fetched later

**Found by** independent testing of release 0.5.0, on real processes.

**How it showed.** The wage lay in an unfetched file, and left 40 s after the stop.

**Cause.** Nothing compared stops with what was `at_bank`.

**Fix.** A [search of the book](../one-gate-for-stops.md) takes it back before the order is answered, and names what has left.

**Test.** `StopGateTest.theAnswerNamesHowEachThatMayStillBePaidStands`, and the seeded test beside it.
