# A few gateways with many loops had more than 36 transfers out at Stripe

**Found by** independent testing of the bank connectors, by reading.

**How it showed.** In a test, one of three gateways had 32 out, where its share was 12.

**Cause.** Each loop had a place at least, and resends were not counted. The share was also fixed at the gateway's start.

**Fix.** All of a process's transfers and resends take one of its `Places`, whose number follows the trust file. The earlier claim that each loop needs its own was wrong.

With more than 36 gateways, each still had one place. [The ledger now lends them](../lending-stripes-places.md).

**Cost.** A transfer that gets no place in 1 s is given back, and claimed again later. Each transfer at a bank with keys takes a lock twice, which was not timed.

**Tests.** `SparingReadsTest.loopsAndResendsShareTheirGatewaysTransfers` and the next.
