# A board node once answered `/health` with 503 under a crowd

**Found by** one run of `SlowCallersTest` on three shared cores.

**Not reproduced.** The test was run once more on three cores, of a machine with a load average near 300. Every health check answered 200. That run failed its later
limit of 1 s for a payment, with 10.8 s. It passes on the whole machine.

**By reading,** `/health` is never refused for load. A board node answers 503 when it has had no certificate for 1.5 s, or has no leader, which a starved processor
can bring about. The answer is then true. Nothing was changed.
