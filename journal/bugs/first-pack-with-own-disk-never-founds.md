# Founders with a `data_dir` of their own never formed their group

**Found by** independent testing of the ceremony.

**How it showed.** All three ran from their first packs, and the lane had no leader.

**Cause.** `init join` wrote the founder's marker in the usual data directory, and `init pack` looked for it under the new one.

**Fix.** The first pack carries the marker in the usual directory. A starting node moves it from there to the directory in use, so the setting may also change after packing.

**Cost.** None.

**Test.** `MainTest.aFounderWithADiskOfItsOwnGetsItsMarkerOnce`.
