# Sharing a bank's rate limit

These are points 4 and 5 of [the payment path](payment-path.md), at the gateway.

## Who gets the next turn

**Problem.** The promise check's `payday` plan [failed two runs in three](promise-check.md#a-cash-out-could-wait-behind-a-file-at-a-banks-rate-limit).
Each loop put cash-outs first, but a file has loops of its own. All loops shared one pacer, which was closed to everybody once it held
a second's requests. A loop with requests out looked again at each answer, and one without looked every 100 ms, so whoever had the bank kept it.

`SharedLimitTest` puts three loops before one bank that takes 40 requests a second, in simulated time. It showed the fault in both directions.

| | Before | After |
| --- | --- | --- |
| The longest wait of 100 cash-outs, beside a file that wants twice the limit | 11.8 s | under 75 ms, which is three turns |
| What a file is paid in 10 s, beside cash-outs that want twice the limit | 18 | 80 to 120, which is a quarter |

The "after" figures are the bounds that the test asserts. The options that were not chosen were judged by reasoning alone.

| Option | Verdict |
| --- | --- |
| A fixed share of the rate for each priority | A file would run at a quarter of the limit beside a few cash-outs. |
| A `Stage` before the pacer | Its two lines have separate room and never lend to each other, so it has the same fault. It also counts what is under way, and not a rate. |
| Let cash-outs look further ahead in one queue | They would still wait for all of the file's turns that are already given, and a rush would starve the file. |
| **Each request adds a turn, and a turn goes to whoever is first when it comes** | Chosen. No turn is wasted, and it needs no thread or timer beyond those that the requests had. Bulk gets every fourth. |

The pacer now tells each priority how many turns it can expect in the next half second, and no more is claimed than that. This replaced
both its "busy" rule and its narrowing of the adapter's capacity. It was a second before. A file that gets a quarter of the turns
would then wait 4 s with its claims held, which is too near the 5 s within which a transfer must leave.

Enquiries and probes count as instant. Look-ups are held to half of the limit, so in the bulk line they could take all of a file's quarter.

## Where a backed-up bank's payouts wait

**Problem.** A tenth of a file of 60,000 was for a bank with a limit of 25 a second, and it held back the nine other banks. Its payouts waited
25 s at a gateway, and were then sent again. Meanwhile their lists did not count as taken, so the file's sender sent no more.

Now a bulk payout from the log joins a bank's line only behind about a second's work, and leaves it after 3 s. The bank's pace is the lesser of its
limit and of what its places allow at the present age of its requests. A list counts as taken once its payouts only wait for banks.
The log leaves whatever is turned away to its reconciler. The healthy banks then had their 54,000 in 0.7 times the time of a file with no limited bank, in one run
in which that control came first and was cold. In another run, the limited bank took 91, 118, 116, 120 and 115 in the five spells of 5 s after the file's
sender had left. The pacer allows 119. The first spell's shortfall was not traced.

| Question | Chosen | Instead of, and why |
| --- | --- | --- |
| Who is turned away early | only the log, which a gateway knows by its frames | Every bulk sender. `pay` has no disk to leave a receipt on, and relies on being slowed. |
| The reason given | `overloaded`, as before. So a bulk payout that finds a gateway full also goes to the backlog. | A new reason, which the client of 0.2.0 could not read. `bank_down`, which is untrue. |
| How the reconciler finds the bank's pace | It keeps what was turned away and tries again, with one fewer on the way for each refusal and one more for each payment. | Giving those back too, which would go round the whole backlog and lose its order. Counting only payments, which would grow to 8,192 that are refused every 2 s. |

**What remains.** A log's loop takes `overloaded` to mean that the gateway is behind, so for a moment it also sends other banks' payouts to more
distant gateways. That is how the backlog uses their shares of the limit. A slow bank with no stated limit is found out only once its
requests have aged, so its first burst waits the 3 s.

## Runs of `payday`

The plan was unchanged, at `--rate 300`, on a busy machine. These are all of the runs since the fix.

| Seed | Result |
| --- | --- |
| 9149 | passed |
| 9301 | passed |
| 9302 | passed |
| 9149, a second time | passed |
| 9303 | passed |
| 9149, a third time, as CI's job | passed |

Seed 9149 was repeated because the fault had come and gone. Only three new seeds have run.
