# A statement was complete and verified with 5 of 11 entries

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** Offline it took only a certificate from before a lane was added. Live, one board node that replayed old answers fooled about one run in seven.

**Cause.** The lanes came from the statement's certificate, and `as_of` from newer counts. The command asked one node twice for a fresh certificate.

**Fix.** `as_of` is never later than the certificate, and the statement must hold every lane that its counts show. `Canvass` asks every board node and watch. See [One certified moment](../one-certified-moment.md).

**Test.** `OneMomentTest.aCertificateFromBeforeALaneWasAddedDoesNotHideThatLane` and `CanvassTest.aNodeThatRepeatsAnOldCertificateIsOutweighed`. The page's verifier gets the same cases in `moments.test.ts`.
