# Hundreds of idle gateways read Stripe all at once, and then not for two days

**Found by** independent testing of the bank connectors, by reading.

**How it showed.** Idle gateways should list reversals every 11 minutes between them. In a test, 300 that had started together all listed at their start, and then none for 55 hours. A transfer also earned them no check of the key's rights.

**Cause.** Each gateway waited 300 gaps from its own last read. Its share of the saved reads was rounded down to zero.

**Fix.** `Polls` gives each gateway a turn by its place in the trust file, which earned reads do not move. A transfer earns at least one read.

**What cannot hold.** The manual said that gateways have at most 36 transfers out. They do not talk to each other, and a loop that may send none would never pay. So each has one at least, and the manual now says so. `requests_per_second` still bounds them all together.
Stripe's [page on limits](https://docs.stripe.com/rate-limits) says that a request over a limit gets a 429, after which the gateway pauses.

The same reader asked whether [a short payee's refusal](short-balance-without-code.md) has a code. Stripe's description of a reversal says only that the balance must cover it. Four public programs know that refusal by its words, which the adapter matches.

**Tests.** `SparingReadsTest.hundredsOfIdleGatewaysThatStartedTogetherTakeTurns` and `aTransferEarnsAReadAmongHundredsOfGateways`.

**Cost.** None.
