# A claw-back left up to 25 s after its payment was recorded as returned

**Found by** independent testing of the core under load and faults.

**How it showed.** The watches were frozen, so a claw-back waited for its audit. Its payment was recorded as returned, and the feed said so. When the watches came back, the claw-back took money that the worker had never kept.

**Cause.** The rule for a `ref` was asked once for each trip, and a trip presents a receipt again and again for up to 25 s.

**Fix.** `Courier` presents a receipt that has a `ref` once for each verdict, and asks the rule again before the next. This is in the one class that every trip goes through. Ending the trip at the first `retry` was simpler, but every claw-back waits for its seal, so each would have been answered `pending`. What remains is one presentation: the log cannot call back a request that a gateway already holds. So it asks once more when it hears of the execution, and [lists such a claw-back for a person](../finished-and-listed.md).

**Cost.** A follower that is turned away is looked up again every 250 ms, together with the others of its trip.

**Test.** `FollowingRefsTest`: `aReturnStopsAClawBackThatItsFirstTripIsStillTrying` and `aClawBackThatWaitsForTheAuditIsStillExecutedWithinItsCall`; and for the list, `aClawBackThatAGatewayHeldWhileItsPaymentCameBackGoesToAPerson` and `aClawBackThatItsHolderPaidAfterTheReturnGoesToAPersonOnceTheReturnIsHeardOf`.
