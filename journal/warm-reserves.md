# Warm reserves, and what else a cut site cost

**Problem.** On 28 machines, cutting off the leader's site [stalled cash-outs for 16.7 s](where-the-time-goes.md#what-stood-in-the-way-then), though both groups had leaders after 0.5 s. Another run never recovered.

## The floor

A payout that was at its bank through a gateway that is now cut off is paid on time. Only the news is lost. It takes the election (0.5 s), the engine's repeat and a read of the ledger (60 ms), a look-up (30 ms) and its record (60 ms): **about 0.65 s**, less what the bank still needed.
One that was claimed and never left also needs leave to be sent again, with its witness, and so **about 0.75 s**. A payout that the bank ends later waits up to 0.2 s for the next question.

## The causes

| Cause | How it was found | Cure |
| --- | --- | --- |
| The site held one of two watches and three of seven board nodes. Every grant then waited for the board's blocks. | In the simulator, witnessing took 300 to 630 ms for the whole cut, with every node under 60% busy. | A pinned watch in each site: 7.4 s became 2.1 s there. |
| Every gateway's sweep asked the banks about every overdue claim. | By reading, and then in the logs of the run that collapsed. | The ledger deals the claims out. |
| A 409 counted as a lost answer. The log took the row to the next gateway after 50 ms, which claimed it, looked it up, had it shared and sent it again. | By reading, and in `InFlightTest`. | The gateway keeps the row and looks it up. A transfer of 3 s is sent twice more. |
| A slow gateway whose transfer had been overtaken got the 409 itself, and told the engine `at_bank`. | The same. | It waits for the bank. |
| One question held cash-outs and up to 2,048 of a file's rows, and was answered after the last look-up. Any number were out. | By reading. | They are asked apart, and a file has four questions of 256 out. |
| The far gateways had never paid. With 50 to a machine they do not even practise. | Their machines sent 8 Mbit/s, against 80. | Reserves. |

**The wrong guess was that cold gateways were the main cause.** In the simulator, reserves by themselves changed nothing while the witness was missing: 9.1 and 7.0 s without, and 7.8 and 7.1 s with. Its gateways are a tenth busy, so five times that does not fill them.
On the real machines a payment cost 170 µs warm, and each had about 3 cores to spare, so there cold code alone would be too much for 24,000 a second.

With all of these cures, a third watch, and other changes to the log, two runs on 28 machines stalled for 4.7 and 8.4 s; the second also had other settings for Java's compiler. **The goal of 2.5 s is missed.** In the first, the log's successor spent 3 s compiling.

## Reserves

| Option | Verdict |
| --- | --- |
| Practice inside each gateway | It stops short of the ledger and the bank, opens no connection, and 300 would compile for the sake of 14. |
| An equal share of the traffic for each site | Two thirds of the cash-outs would take 60 ms longer. |
| Whole frames of a file | 15,000 rows are only 60 requests, so the code that runs once a request would stay cold. |
| **Lots of 16 rows of a file, one at a time, and one cash-out in 200** | Chosen. The first three were only reasoned about. |

The leader cannot tell two distant sites apart, and need not. Every replica orders the gateways alike, with machines in turn, and turns first to the near ones among the first 24. So those are the ones to warm.

`ColdGatewaysTest` pins a watch in each site, and leaves each gateway a tenth of a core during the cut. These are the longest stalls of seeds 1 and 2:

| Cash-outs and file, a second | Without reserves, s | With, s |
| --- | --- | --- |
| 2,000 and 1,000, as in the test | 2.4, 12.3 | 3.0, 2.5 |
| 3,000 and 3,000 | 4.2, 11.4 | 3.8, 3.9 |

Why seed 1 needs none was not traced. A trial with real processes on four shared cores was too overloaded to show anything.

**The price.** While they warm, the reserves take up to about 240 more requests and claims a second; afterwards 23. The first cash-out that a cold reserve gets may be some tenths of a second late.
With no file, 6,000 cash-outs a second need an hour to give each 5,000 requests. A new leader does not know who is warm, and warms them again.
