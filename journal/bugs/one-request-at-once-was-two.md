# A gateway exceeded a low `requests_at_once`

**Found by** independent testing of 0.5.0's connectors on real processes, with `one-request-at-once-is-two`.

**How it showed.** With a limit of 1, a provider had two transfers at once from one gateway.

**Cause.** The limit is divided among a gateway's loops, and each got one at least.

**Fix.** The loops then take turns at the `Places` that Stripe's adapter already had, at banks with keys and with fences.

**Cost.** A transfer that waits a second for its turn is released, and claimed again later.

**Tests.** `HttpBankTest.loopsThatShareOnePlaceHaveOneRequestOut` and `StripePlacesTest.theLoopsOfOneGatewayTakeTurnsAtItsOnlyPlace`. Only the script shows that a gateway wires them so.
