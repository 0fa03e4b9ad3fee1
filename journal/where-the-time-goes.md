# Where the time goes

## The questions for separate machines

One machine of 32 cores cannot offer the target's load to five replicas with a page cache each, across sites. So:

1. At 20,000 cash-outs and a file of 35,000 a second, on 200 million accounts, which machines compute, send, use their disks or wait, and for what?
2. In a fault, which machines come back last, and why?
