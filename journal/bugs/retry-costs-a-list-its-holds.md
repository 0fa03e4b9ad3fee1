# A `retry` for one row cost its list a hold

**Found by** independent testing with a record of clients' requests, on real processes.

**How it showed.** While a lane restarted, 12 of 32 lists of a payment, a hold, its release and a second hold lost rows, though the engine resent each `retry`.

**Cause.** The second hold was judged as if the row that was not logged did not exist. A row whose `ref` was not logged was acknowledged with no part, and so was not sent again.

**Fix.** Later holds get `retry` while any linked row must be sent again. A row that leads to such a row is `unknown`, so both come again in their order.

**Wrong guess.** The first version took every `unknown` for an open row. The lanes also mark repeats so, and `FollowingRefsTest` failed.

**Cost.** More rows are sent twice while a lane is down.

**Tests.** `TurnsTest.aListLosesNoRowThoughTheLaneOfOneIsDownAtFirst`. Three of its four cases fail without the fix.
