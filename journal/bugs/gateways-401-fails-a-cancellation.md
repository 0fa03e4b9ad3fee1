# A gateway's 401 was passed on as the log's, after part of a cancellation had taken effect

**Found by** a month's work, done as a platform's engineer would.

**How it showed.** The log's copy of the gateways' token was out of date. A cancellation of two ids was answered 401, though the engine's token was good and one id had been barred for ever.

**Cause.** The log calls gateways through the engine's library, which fails a whole list when a server refuses the caller.

**Fix.** `CancelRequest` gives each receipt its own outcome: `retry` if its one request was refused, and `in_doubt` if an earlier try may have worked.

**Cost.** None.

**Test.** `BarredIdsTest.aGatewayThatRefusesTheLogLeavesEachIdItsOwnResult`.
