# A gateway with a wrong clock misread a `Retry-After` date

**Found by** independent testing of the core under load and faults.

**How it showed.** Asked to pause for 5 s, a gateway that was 2 hours fast sent again at once. One that was 2 hours slow stopped paying at that bank.

**Cause.** The pause was the date less the gateway's own time.

**Fix.** It is the date less the answer's `Date` header, which HTTP requires of a server that has a clock. Without one, the gateway's time still stands in.

**Cost.** None.

**Test.** `RequestPacerTest.aDateCountsFromTheBanksOwnClock`.
