# Cases that could not be proved held a watch's places for ever

**Found by** a tester, who restarted the watches while they waited for the end of a window with 256 skips.

**How it showed.** No skip under a later bond was demanded.

**Cause.** The mirror was saved inside the window without its pages' proofs, so those leaves could never be proved. Nothing asked whether a case with a place still had a bond.

**Fix.** A case [loses its place](../vouching-for-what-can-be-verified.md#places) with its bond, or after its turn. The last proof is saved with the mirror.

**Cost.** About 700 bytes in a save inside a window.

**Test.** `DirectedCheatsTest.aRestartBesideAWithheldPageLeavesNoCaseAndLosesNoProof` and `longSkipsThatArePaidForMakeWayForOneThatIsNot`. Every `--cheats` seed checks that no case outlives its bond.
