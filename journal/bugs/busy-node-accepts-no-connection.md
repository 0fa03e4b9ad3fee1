# A busy node took no new connection in time

**Found by** the promise check's plan `rivals`, seed 47061, with the whole cluster on 3 cores.

**How it showed.** For 190 s the gateways answered about half of their calls in a second or so, and the rest timed out after 10 s. `/health` and `/metrics`, asked on new connections, got no answer in time.

**Cause.** Netty's epoll port accepts one connection in each turn of its loop, and a starved loop has few turns. Each caller that timed out connected again, so the kernel's queue stayed longer than the timeout. The queue itself was not observed: this is inferred from the record, and from a test that counted one connection in a turn.

**Fix.** A port accepts up to 128 in a turn (`AcceptsInTurn`).

**Test.** `EventLoopsTest.aBusyLoopTakesACrowdOfWaitingConnectionsInOneTurn`.
