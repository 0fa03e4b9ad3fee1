# One slow bank held up a table with refs

**Found by** independent testing of 0.5.0 (`slow-bank-holds-a-table-with-refs`).

**How it showed.** One bank of nine took 15 s. After 45 s, 667 of 1,112 wages at the other banks were unpaid.

**Cause.** A line whose `ref` lay in the run before waited for all of that run's results.

**Fix.** It [waits only until the run is logged](../linked-rows-keep-their-order.md#not-waiting-for-a-bank). A reissue still waits for its predecessor's result, by which it is judged.

**Test.** `PipelineTest.aFollowerWaitsUntilItsRefIsLoggedAndNotForItsBank`.
