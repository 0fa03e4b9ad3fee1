# A new leader's first second

## The problem

A frozen leader stalled cash-outs for 2.3 to 2.9 s on separate machines, against a floor of 0.4. New ones waited 1.0 to 1.6 s, and the worst had been under way.
The [trace](tracing-single-payouts.md) gave those 460 to 720 ms until the client left the frozen node, 300 to 440 in its queue, 200 to 300 to the door, and **730 to be found as repeats.** After a cut site or a power cut, that last part was 1.0 to 1.4 s.

The simulator had shown none of this. One simulated payout stands for 20, so a limit that is counted in rows looks 20 times as loose as it is.
So it was run with `Work.SCALE` at 1, a log node of 3.3 cores, three sites, and 10,000 cash-outs beside a file of 10,000 a second. It then stalled for 1.7 to 2.0 s, and a count of rows at each step, in tenths of a second, showed why.

## The causes

| Cause | Change |
| --- | --- |
| Repeats were read 1,024 at a time, and two reads at once. Each read waits for the quorum and twice for the writers. So 11,000 repeats took six turns, while new cash-outs passed them. The youngest repeats come last, and those are the ones that never left. | Full reads go side by side, up to the 16,384 rows that may be past the door. |
| The window began at 128 KiB, and grew by at most twice in 200 ms. The successor was 30% busy for its first 0.3 s. | Followers ask the leader for its window each second, and a successor starts from that. |
| With a far ledger, the window took the path for a queue, and fell to its least before it learned better (K81). | The path is inherited too. A first leader takes it from the first request to leave, which has waited for no other. |
| A backlog was logged in commands of up to 1 MiB, so its oldest rows left with its youngest: 8,865 in one tenth of a second. | A command of cash-outs holds about 96 KiB. |
| The file's repeats are quick, and each doubled its room. It was back at its full rate in the second second, beside the compilers. | After a takeover it has one round for 1.5 s, and all of its room after 5 s. |
| The client dialled the successor only once it had won. | It dials each replica that answers its search. |

## What each gained

These are that simulator's longest stalls, with single requests, on a seed that was not used in choosing.

| Changes | Stall, s | Prompt again after, s |
| --- | --- | --- |
| None | 1.60 | 4.3 |
| Reads side by side, alone | 1.59 | 4.4 |
| The inherited window, alone | **1.88** | 4.1 |
| Short commands, alone | 1.39 | 3.6 |
| The file held back, alone | **1.72** | 4.4 |
| All five | 1.09 | 2.8 |

Alone, most gain nothing, since the backlog only moves to the next narrow place. The early dial was not run alone.

On separate machines, one run went from 2.86 s to 1.56, and the three seconds after the freeze's own from 0.4 to 1.2 s down to 0.3. Others' changes to the rounds are in that too.
On one machine, at 12,000 cash-outs and a file of 12,000, three runs gave 0.8 to 1.1 s for the first freeze and 0.6 to 0.7 for the second. The old build gave 0.9 for both in one run, and its other two outlasted the script's time limit. So no gain is shown there.

## What stands in the way

The worst cash-out on separate machines spent its 1.56 s so:

| Ms | Where | Why |
| --- | --- | --- |
| 390 | until the client left the frozen node | The election. The client asks 40 times a second from 0.2 s on, so it adds little. |
| 310 | in the client | Another engine took 40. Probably it gives up thousands of requests in one turn, on code that has never run. That was not shown. |
| 170 | to the new door | |
| 500 | finding the repeat | The quorum, the book and the ledger are asked one after another, on cold code. Asking the ledger first would let an answer be older than the feed. |
| 190 | the first try, and the answer | |

In the simulator at 80% of capacity, the successor's cold code alone is the limit, and none of this helps: 3.1 s, as before.
Across sites at measured prices, the takeover itself stalls for 0.9 s. The test's 1.2 to 1.8 s come when the file is back, whose room the simulator counts 20 times too loosely.

## What was not done

| Option | Verdict |
| --- | --- |
| A first window that grows with the distance to the quorum | Not built. It needs no call, but knows neither the load nor a far ledger. |
| The client carries the window's size to the next leader | Not built. An engine without the library would gain nothing. |
| Grow by each byte that leaves in time, as TCP starts | Not built. With a path of 200 ms it takes 0.6 s to reach 12,000 a second. |
| Keep the window from growing in the first second | Tried: 1.15 s against 1.18. Not worth a rule. |
| That, with 60% of the inherited window, in place of short commands | Tried: 1.26 s. |
| Dial every replica as the search begins | Rejected. A dial to a machine that is off holds up the next for 2 s. |

**A wrong guess.** The wide window and the parallel reads were to be the cure. Together they answered the repeats by 0.75 s, and the longest stall stayed at 1.68 s: the new cash-outs now came in one lump. Short commands took it to 1.18.

**A mistake.** Taking the first stay for the path also stopped the node from refusing HTTP/1.1 callers at that moment, if that stay was 100 to 300 ms. `PushBackTest` then hung, on some runs. The first review now counts as late all the same.

**Cost.** Each follower of a busy lane makes one small call a second, once the upgrade is finished. A file loses about 4 s of its rate at each change of leader.
