# `pause` trusted a watch that lacked the journal, or was cut off from the board

**Found by** independent testing of the operator's tools, by reading.

**How it showed.** It was not run. `pause` would exit 0, which is the leave to stop the log, though no backup could catch up or no demand be answered.

**Cause.** It looked only at what a watch had mirrored.

**Fix.** A sealed lane's leader reports `copied` once a watch gives back the journal's last piece, and a watch reports `hears_board`. `pause` waits for both.

**Cost.** A fraction of a second for each pause. Nodes of earlier releases report neither, and are believed.

**Test.** `RestoredLaneTest.aPausedLaneIsCalledCopiedOnlyOnceABackupCouldCatchUp`, and `WatchCoverTest.aWatchThatIsCutOffFromTheBoardCanAnswerNoDemand`.
