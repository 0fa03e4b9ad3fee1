# A few gateways with many loops had more than 36 transfers out at Stripe

**Found by** independent testing of the bank connectors, by reading.

**How it showed.** In a test, one of three gateways had 32 out, where its share was 12.

**Cause.** Each loop had a place at least, and resends were not counted. The share was also fixed at the gateway's start.

**Fix.** All of a process's transfers and resends take one of its `Places`, whose number follows the trust file. The earlier claim that each loop needs its own was wrong.

**Still open.** With more than 36 gateways, each still has one place. Places for the first 36 alone could go to gateways that do not serve Stripe. Turns by the clock would have to last a request's 25 s, so 300 gateways would wait minutes. The ledger could lend the places, so the limit can hold, but that was not built.

**Cost.** A transfer that gets no place in 1 s is given back, and claimed again later. Each transfer at a bank with keys takes a lock twice, which was not timed.

**Tests.** `SparingReadsTest.loopsAndResendsShareTheirGatewaysTransfers` and the next. `StripeLimitsTest.threeHundredGatewaysShareThemToo` shows what is open.
