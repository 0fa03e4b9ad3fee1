# Nothing said that a shard from 0.1.0 was not yet on the board's record

**Found by** a reading of the project's own records.

**How it showed.** Until all seven board nodes have answered such a shard, a second founding goes unnoticed. Only a missing line in the leader's log told of that.

**Fix.** After 10 s the leader reports it as a concern, which `tallyway status` prints. The window itself stays, since a board node of 0.1.0 cannot run the block that would close it.

**Cost.** None.

**Test.** `FounderTest.aStateWithNoIdServesAtOnceAndIsRecordedOnceEveryBoardNodeKnowsTheCall`.
