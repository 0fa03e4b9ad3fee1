# A stopping replica that froze let the lane reserve windows again

**Found by** the project's own notes on the orderly stop, which listed it as a limit.

**How it showed.** In the test rig: 2 s after the replica froze, the leader reserved again, though its quorum was about to go.

**Cause.** The wind-down lapsed once nobody had asked for it for 2 s.

**Fix.** It now also lasts until a majority of the voters has said, since the last request, that it has caught up and is not stopping.

**Cost.** The report between replicas has a new field.

**Test.** `StoppingTest.aStoppingReplicaThatFreezesDoesNotLetWindowsOpenAgain`.
