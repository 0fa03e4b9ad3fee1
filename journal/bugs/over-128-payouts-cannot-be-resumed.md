# Over 128 waiting payouts could not be resumed

**Found by** independent testing of 0.5.0 on real processes (`over-128-payouts-cannot-be-resumed`). The second half came from a review of the design.

**How it showed.** With 129 payouts waiting for a person, `payout --resume --bank` and `payout --resume FILE` exited 2 with "There are too many fields", and resumed none. That is the remedy after every bank's outage.
Behind it lay a second fault. A request of 1,000 in which all were stopped ended the command, with later requests unsent and no count.

**Cause.** `seen_at_ms` is an object with a field for each id, and the JSON reader refused any object of over 128 fields, to keep its search for repeats short. A batch's totals, a lane's terms for over 128 banks and `bench`'s report met the same limit.
Two commands each had their own loop over the requests, and only one passed over one of the two refusals.

**Fix.** An object of over 128 fields gets an index, so only the bound on all values remains. That alone was not enough: 10,000 ids of 128 bytes also exceed the bound on different names, which protects the parser's table of names. So this route is read by a parser with no such table.
Sending 128 at a time would have left the route broken for other callers. Both commands now go through `Resumption`, which sends every request and reports a refusal at the end.

**Cost.** None for small objects. A resumption that a stop refuses now exits 1, and not 2.

**Test.** `LargeResumptionTest`, `FieldNamesTest.aLargeObjectIsReadWhole…` and `NamedRemovalsTest.aRequestOfStoppedPayouts…`.
