# The log took a retired gateways' token for good

**Found by** independent testing of 0.5.0 with separate parties (`retired-gateway-token-still-opens-the-log`).

**How it showed.** After the manual's three steps, every log node still answered `/v1/locked-keys` and `/v1/logged-outcome` to the retired token, and `status` exited 0.

**Cause.** The operator's copy of the file has both lines, and a node took every line. Only the payment side retires one, and no step handed the file over again. A local cluster copies it by itself, which hid this.

**Fix.** The log takes only the newest line of a token that is not its own. Only the payment side calls those routes, and it has the new token first. A fourth step in the manual would have left the same hole for whoever forgets it.

**Test.** `NodeContextTest.aLogTakesOnlyTheNewestOfTheGatewaysTokens`.
