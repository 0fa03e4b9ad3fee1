# A simulator with costs

## The problem

On real processes, a fault under load kept cash-outs waiting for 26 s or more. The simulator passed thousands of seeds meanwhile, because it could not be overloaded.
A loop's task took no time, so a path that cost ten times as much looked the same. The client's queue (`StreamPool`) and the log's door (`InFlightLimit`) lay below the simulated HTTP, and never ran.
Runs on real processes took minutes, and a busy host changed their results by a factor of two. The payment path is about to be rebuilt, and that work needs a measure that repeats.

## The queue and the door

| Option | Verdict |
| --- | --- |
| Copy their rules into the simulator | Rejected unbuilt. The copy would go on passing or failing whatever became of the product. |
| Move both above the transport | Rejected unbuilt. It is the rebuild's own work, and would change behaviour. |
| Run the real client and server on sockets in memory | Chosen. |

Netty needs only a channel and an event loop, and both fit in about 500 lines. The product gave up four small things: `EventLoop` can be extended, `HttpServer` takes a clock, a client's connection reads its loop's clock, and a server keeps its connections in order.
So HTTP/2's windows, the pools, the time-outs and the door are the product's, and a new queue or door is tested with no change here.

## The model

Work is charged where a process meets its world. No price names a class of the payment path.

| Work | Real price | Scaled by |
| --- | --- | --- |
| A request from an engine | 25 µs | 20 |
| A decision in it | 5 µs | 20 |
| A byte of Raft's messages, for all that is done to a new row | 110 ns | 20 |
| Any other byte between nodes, but for the board's | 20 ns | 20 |
| A read of a file, a look-up or a scan | 10 µs | 20 |
| A loop's task | 3 µs | 5 |
| An HTTP call between nodes, at each end | 40 µs | 5 |
| A peer's message, at each end | 10 µs | 1 |
| Making a signature | 30 µs | 1 |

**The prices were fitted, not measured one by one.** The targets were measurements on a leader with one core: about 100 µs for a first try, 7,500 to 11,000 payouts a second, and 140 µs more for a repeat than for an answer from memory.

One simulated payout stands for 20. Rounds still leave at their real pace, so work that a round's payouts share is not scaled, and work that is sometimes shared is scaled by 5.
The door counts bytes, so an engine's request is padded with spaces to 20 times its length.

A task runs at once, and its loop then waits until it has had that much of the process's one core. Threads share the core equally.
A path is a kind of work at one route, peer method or class of task. It starts five times as dear, and falls evenly to its price over 50,000 real uses. In the warm-up each use counts a thousand times, so the first leader is warm on exactly the paths that it has run.

## Against the measured stalls

Each simulated figure is one seed unless a range is given. The real ones are mostly single trials, on a busy host, with banks that took 1 to 3 s.

| Case | Real | Simulated |
| --- | --- | --- |
| A calm lane carries, a second | 7,500 to 11,000 | 7,500 to 8,000 |
| Frozen leader at about 4,000, longest wait, s | 2.1 to 5.9 with a warm successor; 28 with a cold one | 3.0, cold |
| Frozen leader at 6,000 to 7,000, s | 28 and 55 | 17 |
| The lane stands still at 4,000, s | 7.9 and 8.0, for 4 s | 11.6, for 5 s |
| The same at 2,000 beside a file, s | 7 to 18 | 16 |
| The lane loses power, s | 25, at 2,500 | 23 to 59, at 3,750 to 5,000 |
| Changes of leader in a bad recovery | 4 | 3 to 6, after a power cut |

A traced collapse showed the real loops, though nothing in the model describes them: the engine turned to followers, the log presented receipts again in JSON, and a busy leader was replaced.

**It is too kind to a cold successor at half load,** by a factor of nine. It also finds a warm repeat about half as dear as the measurements did, since a simulated batch has a twentieth of the leaves to read again.

## Can the five limits be met?

Trial patches sent the queue in order, answered repeats from memory, and stayed with a busy leader or gateway.

| Limit | Today | With the patches | At a tenth of capacity |
| --- | --- | --- | --- |
| Work for an open payout, under 1.5 first tries | 2.0 and 2.1 | 1.37 | 1.2 |
| One change of leader | 3 to 6 in five runs, after a power cut at about 5,000 | not run | one, for a frozen leader |
| Overtaken by under 1 s, after an outage at 6,400 | 11.7 | 4.1 | 0 |
| Longest stall in that run, under 7.2 s | 18.7 | 11.8 | 5.6 |
| Catching up at 90% | pays 4,600 of 7,200 | pays 4,400 | met |

So each limit has been seen to hold, but only the first under a high load. That agrees with the real trials, in which order alone was no cure.
The patch for repeats keeps its table in a static field, which all simulated nodes then share. So its figures here flatter it a little.

## Corrections, once the path was rebuilt

With the new path the worst stalls that were left were the model's own. A trace of when each late cash-out was paid showed them.

| Was | Showed as | Now |
| --- | --- | --- |
| Every byte of an append had the price of a new row. | A site cut stalled for 5 to 8 s when it **healed,** since the leader paid again for 10 s of rows to send them to one follower. | An entry's first copy pays for its rows. Later copies are plain bytes. |
| The library gathered 100 cash-outs in a request, which stood for 2,000. | Lumps on four connections overtook each other by 1.4 s. | It gathers 5. Such a request is charged as 20, which is too dear. |
| A row counted as 2.8 uses of a path, and code warmed from its first use. | A cold leader was nine times too quick. | A row is one use. Nothing is gained for 25,000 uses, as in the flood on one core, and all by 75,000. |
| No follower had warmed up. | | A log node that was up before the fault starts at 1.5 times the price. [Measured](a-warm-successor.md), it took 1.4 times the processor time of one that had led. |

The first two and the last are kinder, and the third is harsher. They were changed together:

| Longest stall, s | Before the corrections | After | Real, at 6,000 beside a file, on 32 cores |
| --- | --- | --- | --- |
| Frozen leader, at 6,400 | 1.3 to 1.8 | 0.8 | 1.3 to 2.3 |
| Site cut, at 6,400 | 5.2 to 8.5 | 1.6 to 2.0 | |
| Outage of 5 s, at 6,400 | 5.7, 6.3 | 5.3 | |
| Power cut, at 4,800, with its wait of 12 s for a copy | 16 to 18 | 19 to 21 | |

**So it is still too kind to a new leader,** by about a factor of two, since it has no price for code that must be compiled again.

## The corrections, checked against real processes

The figures are from [a traced takeover](a-takeover-traced.md) and [the real day](where-the-time-goes.md).

| Correction | Real | Verdict |
| --- | --- | --- |
| Later copies of an entry cost 20 ns a byte. | Sending took 1.4 cores for 456 Mbit/s, which is 25 ns. | Sound. |
| The library gathers 5. | It gathers 100, and the scale is 20. | Sound. |
| Code warms between 25,000 and 75,000 uses. | A row was still 1.4 times as dear from the 31,000th to the 57,000th. | About right. |
| A successor that has practised starts at 1.5 times the price. | 2.7 times, and 5 with the compilers. | **Too kind.** |

The check also found a fault. A path is known by its method, and a follower's answers use the same one as a leader's appends. So the price of a new row, which is half of a payout's, was warm in every follower.

| At 6,400 a second, one seed | Frozen leader, s | Cut site, s |
| --- | --- | --- |
| The limit of `StallsTest.aCashOutWaitsLittleLonger…` | 2.6 | 2.9 |
| As the test runs | 0.9 | 1.2 |
| Starting at 3 times the price | 0.8 | 1.5 |
| At 5 times | 1.1 | 2.9 |
| At 3 times, and with new rows cold | **3.9** | **8.7** |

Real machines gave 2.7 to 4.4 s for a frozen leader. **So that test and `SitesTest` show only that the rules would meet their limits with a nearly warm successor.** They keep their prices, since they still guard those rules.

The measured prices leave a follower's own work warm. At first they applied to one fault, `COLD_SUCCESSOR`. Now `scripts/simulate` uses them for every fault, and `MeasuredPricesTest` repeats those tests' loads and limits with them.

| Longest stall at 0.5.0, s | Limit | Warm successor | Measured prices |
| --- | --- | --- | --- |
| Frozen leader, at 6,400 | 2.6 | 0.9 | **3.0** |
| Cut site, at 6,400 | 2.9 | 1.2 | **5.1** |
| Outage of 5 s, at 6,400 | 7.2 | 5.3 | 5.2 |
| Frozen leader across sites, beside a file | 1 | under 1 | **1.4** |
| Cut site, the same | 2 | 1.4 to 1.7 | 1.6 |

After the changes of 0.6.0 the four that lose a leader gave 3.2, 4.7, 1.8 and 1.9 s. They show few of those changes, since [limits in rows are not scaled](a-new-leaders-first-second.md).

## Wrong guesses

- **One price for all bytes.** At 65 ns, a receipt in JSON cost half a first try at each end. A stop of 5 s at half load then took 50 s and seven elections, against 8 s on real processes. Raft's bytes now carry the price of a new row.
- **Scaling everything by 20.** Tasks were then a third of a calm payout's cost, and the board's status, which does not grow with load, took a large share of a cold core. A lane that lost power never recovered.
- **Work as what a fault adds to the calm figure.** A backlog makes rounds larger and so cheaper, and the result was negative: −1.2 first tries. The test now stops the load at the fault, and counts all that follows, less an idle leader's work.
- **One seed tells.** A frozen leader at 6,400 stalled for 5.9 s, and for 1.2 s after changes elsewhere in the code. A power cut at 4,000 made three elections with one seed, and one with the next. The tests now take the worst of several faults or seeds.
- **Any overtaking is wrong.** A backlog of 5 s that left within 0.6 s counted as overtaken by 4.9 s. The order within a second is now free.
- **Charging for checks of signatures.** `VerifiedBatches` is one cache for a whole JVM, so a seed's second run differed from its first. Only signing is charged.
- **A task runs on one thread.** The counts share their reads out to a real pool when real time says so. The count is the same either way, once the meter is locked.

## What it cannot see

- Work in memory that passes no seam. A slow scan of a table is free, and so is a dry run that warms a follower without a message, a call or a read.
- An old log, cold disks, the collector, TLS, locks and more than one core a node. A start takes a fixed 2 s.
- Limits that are counted in rows are not scaled. A batch of 256 rows stands for 5,120, so a task can be up to 20 times too long, which exaggerates false suspicion. A new fixed limit in rows will look 20 times as loose as it is.
- A task's messages leave before its time is paid, so a calm payout is a little too quick.
