# Hundreds of gateways buried the ledger

## Found by

A load test on 31 machines in three sites, with 300 gateways.

## How it showed

At 20,000 single payouts a second and a file of 35,000 a second, the cluster collapsed within 15 s and did not recover.
The ledger replicas' main loops were 75 to 97% busy, followers too, and the ledger changed leader every few seconds.
With 9 gateways the same machines carried 20,000 and 25,000. That run also had a young log, so the two differ in more
than their gateways.

## Cause

Late frames made the log spread its work over all gateways. Each ran cold code and made tiny claims. Each late claim
made its gateway ask all five ledger replicas who leads, every 25 ms, which made more claims late.

## Fix

A sender uses only the first 7 near gateways that are up. Another joins them for each that is stalled or full, but not
for one that is only late.

## Cost

The other gateways stay cold until they are needed. A bank's rate limit makes a gateway count as full, so a backed-up
bank still brings more in. The search for a leader is as eager as it was.

## Test

`ManyGatewaysTest` checks which gateways are picked. It does not reproduce the collapse. The log now has [a link of its own](../one-way-through-a-gateway.md), which `GatewayLinkTest` checks, and the ledger [a door](../a-door-at-the-ledger.md).
