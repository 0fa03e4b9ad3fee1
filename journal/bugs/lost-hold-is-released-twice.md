# A lost hold was released twice

**Found by** a review of what the project's own records admit.

**How it showed.** A hold of 100 was written off. Two releases of 100 were listed alike, and both were paid once a person resumed them.

**Cause.** A person's word added the part to the lost decision's reservations without reading them.

**Fix.** `LostShare` asks for the part under a limit, as any other decision does. The reservations have the amount if anything followed the decision before the loss. If not, the word covers one taker, and a further one is refused as `over_ref`.

**Cost.** A second partial release of a hold whose amount is lost must be sent as a payment without a `ref`. The amount could come from the engine's whole receipt, but the write-off keeps only public parts, and must not store an amount in the clear.

**Tests.** `LostRelativeTest.aLostHoldIsReleasedOnce…` and `theReservationsOfALostHold…`.
