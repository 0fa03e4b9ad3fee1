# A cut site, and its healing

**Problem.** On 41 machines a cut site stalled cash-outs for 5.6 to 10.6 s, against a floor of 0.7 and a goal of 2. On one machine the healing stalled for longer than the cut.

The simulator had shown neither, for three reasons. Its bank had fences and took exactly 1 s, so no transfer outlived a fault. An answer of `pending` counted as done.
And one of its payouts stands for 20, which hides every limit that is counted in rows. `--bank REAL_DAY` mends the first two. With `Work.SCALE` set to 1 as well, and quicker cores, it stalled for 30 and 34 s.

## What a stranded cash-out waited for

| Wait | It was | It is |
| --- | --- | --- |
| The new leader's first requests, if they go to a lost gateway | 0.35 s and more, on each loop | The leader calls the roll of its team. |
| The first question after a repeat | 0.2 to 0.3 s | none |
| The takeover, which read all in slot order. What was claimed and never sent is the newest. | behind all of a file's rows | Cash-outs come first, and their banks are asked with no repeat. A file's rows wait for 3 s. |
| A turn to look up, of 2,000 a second for each gateway and bank, behind the sweeps' pages | up to 2 s, and then a refusal and a new presentation | 10,000 a second. Sweeps go in lots of 100, on a loop for bulk work, and a file's doubts go by questions. |
| The last look-up of a question of 2,048, on the loop of new cash-outs | | 512, on a loop for bulk work |
| The ledger's pause after a sweep had heard `pending` | **the transfer's whole age**, from 2 s | none for 25 s, if no gateway heard the bank's own answer |

That last pause is meant for a bank that will settle in hours. It may be why the worst had fallen due 5 s before the cut, but no trace caught it. `InFlightTest` shows it.

**Two guesses were wrong.** The sweeps' turns of up to 10 s never held a question up, since only sweeps heed them. And a 409 costs no long back-off: the gateway looks the transfer up every 0.45 s.

## Work that wandered

The first trace of single payouts showed what no simulator with three gateways could. The ledger stood still for a moment, and all near gateways were late. So all new cash-outs went to one distant gateway, as a trial.
It was cold, was overtaken, and lost its rows. It paid them all the same, but its answer was thrown away, and the log learnt of each 0.7 to 3.4 s later. Then it was shunned, and the next trial woke the next.
In four minutes the work had reached gateway 215 of 300, and the gateways' machines never stopped compiling. That, and not too little warming, is much of what kept them slow.

| Change | In `GatewayLinkTest`, without and with |
| --- | --- |
| Work stays within the team of 24. A trial is one frame, to a gateway that has just answered. Distance is the least of 16 probes. | 23,925 of 390,000 rows went far, and now under 7,800. |
| A shunned gateway is pardoned after 20 prompt frames. Otherwise all near ones are shunned in turn. | 8,200 of 30,000 rows after a pause, and now over 13,000. |
| A late `executed` closes its payout. | It was never heard. |
| A dozing gateway sweeps 16 claims, and leaves the rest for 15 s. | Only `InFlightTest` shows it. Not timed. |

The fact feed could close such payouts too. It takes half a second, and the late answer is already on its way, so that was not built.

## Healing

A gateway says that it is ready as soon as the cut heals. It then has 10 s of old answers to work off, and cash-outs that were sent to it waited 2.4 s. **One that was away for 2 s now rests for 4.**
No connection stays in retransmission back-off for new work: peers close theirs after 4 s of silence, and HTTP/2 retires its own after about 2.

A returning follower was sent its whole backlog at once. It now gets three entries for each new one, within 5 s, unless the group is idle or needs it.

Old settlements from a woken gateway are not paced. No trace showed them in the way, and a rule by age would also hold back a bank that is slow for all.

## Gains

The simulator without scaling, at 6,000 cash-outs and 6,000 rows a second, with one bank and measured prices. It is one seed, and ends before the healing.

| | Longest stall, s |
| --- | --- |
| All changes | 1.93 |
| without the sweeps' lots and the higher limit on look-ups | **9.89** |
| without the takeover's order and the prompt question | 2.16 |
| without the exception to the ledger's pause | 1.93 |
| without the roll call | 1.86 |

The last two gain nothing here. The first matters only if a sweep comes before the question, and the second only if lost gateways seem as near as others. The real day has many banks, so the limit on look-ups cost it less than this.

The followers' pace gains little in the simulator, at 3,000 and 2,000 a second. The longest stall is the cut's: 1.95 and 1.78 s without it, and 1.90 and 1.78 with.
The median of the healing's worst half second fell from 1.5 s to 1.0 in one seed. In the other it did too, but that came seconds later and was not traced.

On real processes, **these builds also have other changes,** to the door, the ledger and elections:

| Longest wait, s | At the cut | As it heals |
| --- | --- | --- |
| One machine of 32 cores, three watches, 6,000 and 20,000 a second, 2 million accounts: 0.5.0, on another day | 1.89, 1.81, 1.65 | 2.15, 2.39, 2.08 |
| The same at 3e7c6e68 | 1.18, 1.02, 0.82 | 1.16, 0.70, 0.59 |
| 41 machines, before | 5.3 | 2.2 |
| The same, two runs as the changes came in | 2.9, 3.7 | 2.4, 0.64 |

In the last run, the lead's return to the healed site stalled for 1.3 s.

## What stands in the way

**The goal of 2 s is missed on separate machines.** In the last run, a cash-out that was at its bank took about 0.55 s to be given up by its engine, and 0.8 to 1.3 s to be found as a repeat. Then its first question took up to 0.8 s.
For those three seconds the successor has 2 of its 8 cores compiling, and gateways run their look-ups for the first time. Nothing practises that path, since it needs a claim whose gateway is lost.

**Costs.** After a busy takeover, a file's rows that never left wait 3 to 4 s. If all gateways doze, a crowd of doubts settles 15 s later. A returning follower is behind for up to 5 s longer.
A bank with keys and no limit of its own may get 10,000 look-ups a second from a gateway, for a moment.
