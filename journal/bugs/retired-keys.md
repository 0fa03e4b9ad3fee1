# `verify` believed four keys that had left the board

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** With a fresh trust file, it accepted a status that four retired keys had signed.

**Cause.** Only the board's client checked a certificate against the trust file's amendments.

**Fix.** `Moment` checks every certificate of a statement against them, and wants two signers who still sit. See [Keys that have left](../one-certified-moment.md#keys-that-have-left).

**Test.** `OneMomentTest.keysThatHaveLeftProveNothingWhateverHeightTheyClaim`.
