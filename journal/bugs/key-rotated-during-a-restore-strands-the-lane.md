# A key that was rotated during a restore stranded the lane

**Found by** a tester, on real processes.

**How it showed.** The lane was paused, lost and restored, and the operator replaced its signing key meanwhile. It said that the copy of a window does not decrypt, and never issued again.

**Cause.** The journal after the last seal is encrypted under the next window's key. A rotation changes which key that is, and the watch's copy stayed under the old one.

**Fix.** A catch-up and a refill try every signing key that the node holds.

**Tests.** `CatchUpTest.aKeyThatIsRotatedDuringARestore…`.
