# Tracing single payouts

## The questions for separate machines

One machine cannot hold 300 gateways and two lanes at the target's load, and has no distance between sites.

1. Where do the slowest cash-outs of the calm and of each fault spend their time, and how much of it did a host withhold?
2. After the first changes, what is left?
3. At full size and on the same machines, what have all the changes gained?

The first two use the full load and machines with a smaller log, since the full one takes half an hour to make and hand out.
