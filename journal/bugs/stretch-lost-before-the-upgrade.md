# A bond that a range took under 0.3.0 paid for no stretch

**Found by** independent testing of the board, on real processes.

**How it showed.** Entries in two windows were lost under 0.3.0, and a range demand took the bond. After the upgrade both leaves were shown, yet the second window's worker took another bond.

**Cause.** The board read its old convictions again only at its first rise to level 4 or above. A 0.3.0 board had done so, before there were notes of stretches.

**Fix.** The rise to level 5 begins that review anew, with the same bound for each block.

**Cost.** A leaf that was shown before the rise must be shown again.

**Test.** `OneBondTest.aRangeThatTookABondBeforeTheFifthLevelPaysForItsStretchAfterTheRise`.
