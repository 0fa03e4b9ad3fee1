# The black-box promise check

The check was written from the manual, `--help` and the running product, without reading any Java or
TypeScript. [promisecheck/README.md](../promisecheck/README.md) lists the promises and how each is judged.
The verifier, written from `docs/formats.md` alone, accepted the live cluster's bytes at its first run.

## Choices

| Problem | Chosen | Instead of, and why |
| --- | --- | --- |
| Driving 6,000 a second | Python, six processes, a request every 10 ms from each. Measured: 43 CPU seconds for 20 s of load over TLS | One request a decision was not tried. The waits therefore include up to 20 ms of the driver's ticks, and are no speed figures |
| An HTTP client | about 100 lines on asyncio streams | A library may resend, and the judge must know if a failed request can have arrived |
| Judging millions of decisions | each client owns its ids and accounts, so its record is judged alone, against a mapped file of all sealed leaves. Measured: 4 s for 119,000 | One global table of slots. Two receipts for a slot show anyway, since one differs from the sealed leaf |
| "Not before", from outside | a read that *began* after a hold was executed, and still shows its window unvouched, is a proof. Reads come ten times a second | Comparing clocks of machines. The cost: a hold under about 100 ms early would be missed |
| Partitions on loopback | each node runs under its own group id, and nftables marks each connection with its dialler's, in a private namespace | A namespace for each node, which needs addresses and TLS |
| A full disk | a tmpfs for each node, shrunk to what it holds | Filling a real one. Plans with such faults, most mixes among them, do not touch a real disk |
| When a slash is right | the lane lacked a quorum for over 10 s while the board had one, counted until every replica is back. A fault ends when the process is started, so start-up time is the product's | Ending it when the node is ready, which would excuse a slow start |

## Planted bugs

| Bug | Faults | Result |
| --- | --- | --- |
| A receipt before the quorum | killing the log's leader, at 6,000 a second | Caught: 3,583 violations of promise 2, 3,004 of one slot for an id, 5,257 convictions. The first came before the kill, from an election that the busy machine caused |
| A claim granted twice | raced receipts, at 1,000 a second | Caught: 956 decisions executed more than once, in 20 s |
| No safe restart | an emptied disk with the third replica behind, then the leader killed, at 1,000 a second | **Missed at first.** Then caught with the same seed: 121 decisions executed twice, and settled payments read `unclaimed` |

The miss: the third replica was cut off for 2 to 3 s, was elected, and had lost nothing. The likely cause
(reasoned, not traced) is that the kernel delivered the dead leader's buffered sends once the partition healed.
It is now cut off for 5 to 6 s, past the 4 s after which peers hang up, and `empty-stale` kills it instead.
The plain case, an emptied disk and then the leader's loss with nobody behind, cannot show this bug by reasoning:
the up-to-date follower wins the election.

The three ran as `local` against patched builds, with the faults that `planted` uses or nearly so. The
`planted` command itself was run for the second.

## What it found

| Plan, seed | Finding | Outcome |
| --- | --- | --- |
| `damage`, 101 | One flipped bit in a watch's 8-byte `fork` file, and the watch could never start again | Fixed. The same seed then passed, with 90 flips over 47 kinds of file |
| `full-disks`, 105 | A leader with under 2 GiB free stopped its lane for as long as that lasted (8 s of 8), though both followers had room | No promise broken. Changed: `disk_low` now needs a quorum's worth of short replicas |
| most runs | The first 2 to 4 s of load on a cold cluster get `bank_down` and `in_doubt` | No promise broken. Reported; the sandbox bank seemed to be cold |
| every run | A watch's least heap reading rises, as from 45 to 505 MiB in 166 s; other roles rise less or not at all | Open. The metric includes garbage, so only a long run can tell |

Faults in the check itself: it armed the crooked log with the wrong token (the run crashed, and was repeated with
its seed), and it listed the one-machine goal of 1 s against `kill:all`. A run that fell far behind showed waits of
0 s for its later faults, because nothing due then was ever sent; such decisions now count as waiting.

## Runs on one machine

All were offered 6,000 a second but the last. The machine had 32 cores and a load average of 20 to 230 from other
work, so **the waits are upper bounds, from one trial each**, and `--timed` was off. With no fault at all, the
longest wait was 1.5 to 9 s, mostly in the cold start.

| Plan, seed | Shape | Decisions | Result | Longest wait of a payment, s |
| --- | --- | --- | --- | --- |
| five faults, 1 | 3 replicas | 542,509 | passed | split of all groups 9.0; clocks 4.0; second copy 1.8; lost replies 0.4 (other banks) |
| `kills`, 106 | 3 | 1,034,448 | passed | leader of log 0.36, ledger 1.14, board 1.80; followers 0.32 to 0.61; gateway 2.3; watch 0.22; three board nodes 0.51; whole log 8.0, ledger 14.1, board 8.0; everything 18.8 |
| `one-way`, 103 | 3 | 993,914 | passed | log leader 0.65 to 1.01; ledger leader 0.45 to 0.98; board leader 0.18, 0.24 and 7.0; mute gateway 6.5; log without the board 0.87. The two long ones are one backlog, during builds on the same machine; its cause was not established |
| `lost-disks-behind`, 102 | 5 | 932,651 | passed, with the weak 2 s lag | log 12 to 14.5, ledger 9 to 11 (both wait for the old leader); board 0.5 to 1.2 |
| `damage`, 101 | 3 | 497,501 | passed after the fix | 0.39 |
| `full-disks`, 105 | 3 | 666,435 | passed | leader of log 1.14, ledger 0.47, board 0.06; watch 0.11 |
| `slashes`, 104 | 3, crooked | 616,082 | passed, with 4 rightful convictions | 69, through a 35 s outage and two new bonds |
| eight steps, 108 | 3 | 937,719 | passed | three leaders and a gateway frozen together for 40 s 3.2; planned restarts of log 0.10, of ledger and gateways 0.24; leader of log cut off 0.54, of ledger 0.39; frozen gateway with a slow bank 2.2; an emptied watch with a bank down 4.8; restored log disk, then the leader killed 15.7: the restored node rightly waited 10.6 s for the old leader to be restarted and serve, and the rest was backlog |
| five steps, 112 | 5 | 727,188 | passed, with the 5 s lag | log and ledger 7.2 to 8.6; split of all groups 2.7 |
| `mix-wide`, 107 | 3; 2 lanes, 2 shards | 531,305 | passed, but **kept only about a third of the rate** | 225, at a load average of 140 to 230, with 68 elections won in the log and ledger |
| `short`, 1 | 3, 200 a second, on two cores that other work also used | 14,182 | passed | 78 |

On separate 8-core virtual machines at 3,000 a second, `mix` (seed 437), `mix-five` (438), `mix-wide` (439) and
`pauses` (440) passed, with the weak lag.

Not run as whole plans: `cuts`, `long-pauses`, `restarts`, `lost-disks` and `outside`. Each of their actions ran
at least once above, but not against every target. In `docs/faults.md`, the rows for a board without a quorum
for over 15 s, for low disks since the change, and for banks that cannot fence come from the manual and not
from these runs.

The three changes to the check that followed a run were each reviewed apart from their writing. The
longer lag and the charge for unsent decisions only make it stricter. The shorter drain applies once a run has
already failed, and the one-second goal was never meant for the loss of every node at once.

## The second listing of promises

The manual's promises were listed afresh, again without the source. Those that a fault could break and the check
lacked became checks, each with a test on a doctored record. One was not on anybody's list: the ledger's own
listing at the end. Until then, a forgotten claim showed only if it was among the 3% that are presented again.

| Problem | Chosen | Instead of, and why |
| --- | --- | --- |
| Old receipts after a new key, entry demands, and an amount that can be recognised | one extra decision a second from each client | New shares of the load, which would have changed the workload |
| When a gateway was lost | the start of its longest silence within the fault, plus 100 ms | The fault log's start, which is early by however long the injector took. Trusting `in_doubt` from other gateways, which lets the product excuse itself |
| A machine that holds a gateway and replicas | 5 s only if the fault's target is `gateway` | Looking at what the machine holds, which would have loosened the goal of `kill:machine` |
| A transfer that a bank never gets | freezing the bank, then killing it | Killing a gateway, which at a low rate seldom falls between claim and transfer |
| Whether a new member counts | killing old members until the quorum needs it | Reading the member list, which shows nothing about its state |
| Flat memory | the least readings after two full collections | The least readings alone. At 300 a second a watch's rose from 62 to 80 MiB in 30 minutes, and a full collection left 64: it was old garbage. That also explains the open finding above |

## The cost of the check

A client at 1,000 a second took 5.1 s of processor time in 30 s on quiet cores, so six take about one core, and the
other cores of a full run are the cluster's. The profile was flat: compression 17%, encoding JSON 13%, and the
rest asyncio and the dice. Three alternating runs on busy cores, 30 s each:

| | Before | After |
| --- | --- | --- |
| Processor seconds | 7.5, 8.2, 7.9 | 7.1, 6.7, 6.7 |
| Record, MB | 14.7 to 14.9 | 12.0 |
| Ticks | a sleep of 10 ms after the work | every 10 ms |
| Compression and disk writes | between ticks | on another thread |

The larger cost showed only in a long run. A statement grows with its account, so their record grew with the square
of the time: 2.2 GB of JSON in 30 minutes with four accounts, and twice that for each client at full rate, all
parsed and compressed between a client's ticks. Statements now have their own process and tape. On the last 600 of
such a run, 364 MiB as JSON:

| Kept as | MiB | Processor seconds |
| --- | --- | --- |
| JSON, gzip | 205 | 8.8 |
| JSON, xz with a 32 MiB dictionary | 25 | 13.7 |
| bytes, the same | 1.9 | 7.4 |

A whole run's statements now take 8.6 MB. Turning the judge's collector off was a wrong guess: checking a window
proof makes a cycle, and a worker took 2.1 GB in place of about 1.1.

## Runs of the extended check

On four cores that other work also used, at 200 to 500 a second. **None ran at 6,000 a second**, and the clients
themselves were late for most of each long wait, so the goals for waits are neither met nor refuted here.

| Seed | Plans | Result |
| --- | --- | --- |
| 2002 | `members`, `rotations`, `paused-log` | passed |
| 2002 | `doubts` | failed, through the check's own fault: see below |
| 2003 | `soak`, at 500 a second | passed. The most that a heap rose was 3.6 MiB, in a gateway |
| 2004 | `lost-disks`, `slashes`, `outside` | passed |
| 2005 | `restarts`, `--timed` | nothing refused in 146,843 answers. **All five waits were over 250 ms**: 0.28 to 2.37 s, with the client late for 0.12 to 1.78 s of them |
| 2005 | a gateway killed, frozen and cut off, twice over, `--timed` | In flight: 2.7 s at worst. **Others were over 1 s in the first three trials**: 9.9, 1.5 and 1.1 s, with the client late for 8.3, 1.0 and 0.7 s. The first began in a cold cluster's backlog, and the other two payments never went to the lost gateway |
| 2006 | `mix`, `kills`, `full-disks`, `mix-wide`, `damage`, `cuts` | passed |
| 2007 | `mix-five`, `one-way` | passed |
| 2007 | `planted`, at 400 a second | all three caught; two also by the ledger's listing |

`pauses`, `long-pauses` and `lost-disks-behind` were not run again, and nothing ran on separate machines.

The first `doubts` run failed through a fault of the check. It required any payment that read `in_doubt` before and
after one list to be in it. Six were not: in the one that could be traced, a claim for a bank that can fence had
been released and made anew, and was rightly too young to be listed. The rule now takes payments that are in doubt
across both lists, as every lost transfer is, and requires them in each. The kept record then passed, and so did a
new run with that seed.

## The runs before the release

Everything ran twice with the same seeds, which no earlier run had used: on 1ba4ff8, and on a83a023 after the one
fix that the first round led to. The machines were virtual, with tunnelled traffic, and their speeds differ by up to
a factor of two. `--timed` was off: faults overlapped on separate machines, and single machines were saturated.

### On separate machines

All at 6,000 a second. A node that exited would have been started again and reported. None did, and nobody was slashed.

| Run, seed | Commit | Decisions | Faults | p50, p99, longest wait | Result |
| --- | --- | --- | --- | --- | --- |
| 30 minutes, 90101 | 1ba4ff8 | 10,810,261 | 206 | 22 ms, 4.3 s, 7.6 s | passed |
| | a83a023 | 10,810,343 | 205 | 22 ms, 4.5 s, 8.7 s | passed |
| Power, 3 replicas, 90103 | 1ba4ff8 | 3,543,022 | 13 | 22 ms, 5.2 s, 8.7 s | passed |
| | a83a023 | 3,542,648 | 13 | 22 ms, 4.9 s, 7.9 s | passed |
| Power, 5 replicas, 90105 | 1ba4ff8 | 3,542,799 | 17 | 22 ms, 4.8 s, 8.0 s | passed |
| | a83a023 | 3,542,799 | 17 | 23 ms, 5.1 s, 8.5 s | passed |

The 30 minutes had 2 lanes and 2 shards of 3 replicas, one on each machine, with the board nodes beside the ledger
replicas and a watch. A timetable drawn from the seed gave 42 kills, 56 pauses, 24 power losses of 3 s, 14 cuts, 35
one-way cuts, 10 splits across all groups (5 of them one-way), 9 emptied disks, and 8 old disks with the 8 freezes that
copied them. One pause found no target in the second run. Each lost disk of a replica was followed at once by the loss
of its leader. Faults in different groups overlapped; a lane or shard otherwise had one at a time. The longest waits
came from those lost disks, and from the one sandbox bank being down. The scripts are not in the repository, since power
loss depends on the machines.

One process of each role was never killed, and was frozen where a kill fell on it:

| Least heap in MiB, minutes 10 to 15, then the last 5 | board | gateway | ledger | log | watch |
| --- | --- | --- | --- | --- | --- |
| 1ba4ff8 | 19.9, 22.1 | 30.0, 28.5 | 26.2, 28.0 | 106.1, 105.4 | 165.7, 175.9 |
| a83a023 | 19.8, 21.1 | 28.2, 26.6 | 26.8, 25.4 | 111.8, 103.4 | 176.6, 168.8 |

Resident memory is not judged. From minute 10 to 29 the log's went from 721 to 941 MiB in the first run, and from 856
to 918 in the second. Its 512 MiB cache outside the heap may explain that, but it was not shown to level off.
The watch's rose by about 35 MiB, and the others showed no trend.

| Longest wait with the power off for 3 s, on a83a023 | 3 replicas | 5 replicas |
| --- | --- | --- |
| each log replica; each ledger replica, in turn, leaders among them | 0.45; 0.35 | 0.46; 0.37 |
| three board nodes; a gateway with a watch; the bank | 0.04; 2.08; 7.28 | 0.05; 0.29; 5.81 |
| the whole log; ledger; board | 6.34; 5.49; 0.55 | 8.46; 6.32; 0.10 |
| everything | 7.88 | 8.48 |

### On one machine

Each had 8 cores. The rate was fixed before any fault: the highest at which, in 60 s from cold, no payment of the last
30 s waited over 1 s. That was 6,000 with 3 replicas, and 4,000 with 5 (5,000 gave 3.7 s). `soak` was capped at 4,000
for its disk. With no fault at all, the cold start cost 8 to 15 s, and it is the longest wait of many plans. Plans that
end soon after a long stop sent fewer decisions than were due: `kills`, `long-pauses`, `slashes` and `paused-log`.

| Plan | Seed | Faults | Thousands of decisions, both rounds | Longest wait, s | Result |
| --- | --- | --- | --- | --- | --- |
| `kills` | 90110 | 14 | 923; 1,109 | 21; 44 | passed |
| `long-pauses` | 90110 | 6 | 819; 807 | 28; 28 | **failed**, then passed |
| `slashes` | 90110 | 3 | 484; 348 | 47; 54 | passed, with 4 rightful convictions each time |
| `damage` | 90111 | 8 | 740; 814 | 9; 11 | passed |
| `restarts` | 90111 | 5 | 627; 721 | 8; 13 | passed |
| `lost-disks` | 90112 | 10 | 1,172; 1,111 | 13; 12 | passed |
| `one-way` | 90112 | 12 | 979; 979 | 10; 12 | passed |
| `full-disks` | 90113 | 6 | 677; 714 | 13; 13 | passed |
| `members` | 90113 | 6 | 1,097; 1,185 | 8; 16 | passed |
| `mix` | 90113 | 20 | 827; 855 | 15; 17 | passed |
| `mix-wide` | 90114 | 21 | 989; 1,057 | 14; 13 | passed |
| `paused-log` | 90114 | 3 | 202; 177 | 100; 106 | passed |
| `pauses` | 90114 | 12 | 677; 700 | 21; 13 | passed |
| `doubts` | 90115 | 4 | 1,044; 1,248 | 92; 113 | passed, then **failed** |
| `outside` | 90115 | 9 | 653; 659 | 17; 19 | passed |
| `rotations` | 90115 | 9 | 787; 813 | 21; 27 | passed |
| `cuts` | 90116 | 10 | 439; 457 | 9; 15 | passed |
| `lost-disks-behind` | 90116 | 8 | 912; 983 | 18; 33 | passed |
| `mix-five` | 90116 | 19 | 627; 732 | 18; 25 | passed |
| `soak` | 90117 | 0 | 7,268; 7,269 | 5; 8 | passed |

In `soak` the most that a heap rose was 10.1 MiB in the first round and 4.4 in the second. In `restarts`, the log's
restart fell in the cold start's backlog and cost 2.9 and 5.2 s; the other four cost under 0.25 s.

### Two failures

**A statement with a gap, in `long-pauses` on 1ba4ff8.** Two seconds after the board woke from a 40 s freeze, a watch
served a page with a count of 59, and the entries 1 to 59 and 65 to 72. The last eight were of the window after the
count's. It was one page of 3,312. Three more had a single such entry, and passed because its ordinal followed on.
The watch had taken in a window between reading the parts of one page, which ccbe375 fixed. The check now
refuses any entry that is newer than its count, and the second round ran under that rule.

**Fifteen payments in doubt and unlisted, in `doubts` on a83a023.** All were for banks that can fence, and each was paid
once, with no ruling. Four were in the second list with a claim 3.5 s old, and one was in the first with 2.8 s. The other
ten were in neither; that they too were being fenced and claimed anew is inferred, from those five and from their banks'
lists. The list holds only claims over 2 s old, so the rule asked for more than the manual promises.

| Option | |
| --- | --- |
| Judge only banks that cannot fence | Rejected: a list that left out every other bank would pass |
| Excuse a bank that can fence, only if the second list has a claim of it that is newer than the first list | Chosen. It is narrower than the old rule in that one case. The kept record then passed, and the plan was not run again |

The run also showed a cost in time. On a saturated machine, with 7,500 doubts being asked about, those
payments went round for 27 s after their bank was back. That led to the [back-off](payments-in-doubt.md#fencing-one-payment-again-backs-off).

Both changes to the check were reviewed apart from their writing, and accepted. The second excuses a whole bank on one
young claim, so a list that briefly leaves out a claim that needs no person would pass. `doubts` has had no new run under it.

### On 32 cores

The 8-core machines could not carry 5 replicas at the full rate, and are too small to set processors apart. So the same
product code also ran on 16 or 18 cores of a large machine, at 6,000 a second. Every run passed, and `planted` caught
all three bugs (seed 344021).

| Plan | Seed | Replicas | Thousands of decisions |
| --- | --- | --- | --- |
| `mix` | 91501 | 3 | 759 |
| `mix-wide` | 91502 | 3 | 993 |
| `cuts` | 91503 | 5 | 661 |
| `lost-disks-behind` | 91503 | 5 | 1,184 |
| `mix-five` | 91503 | 5 | 558 |

## Stops, foundings and slow banks

The manual gained promises that the check lacked. Each new rule was first run against b34af40, which predates them,
to see that it can fail (seed 1, at 1,000 to 2,000 a second). `small-heaps` shares the rule for stops, and had no such run.

| Promise | Chosen | Instead of, and why | On b34af40 |
| --- | --- | --- | --- |
| A stop costs no bond | 33 s down, which excuses no slash, and no open window meanwhile | A short stop, which passes with no seal at all | 3 convictions |
| A second founding | every lane or shard at once, under load with repeats | One shard: a client cannot tell which slots are its | 656 violations of at most once. A lane was not tried |
| Repeated fences | a relay that delays transfers and not enquiries | The sandbox's `slow`, whose 2 s is within the second grace | 2,112 of 2,113 checks failed |
| A brief stall | freezing the bank for up to 3 s | Longer freezes, which may rightly give `bank_down` | 12,722 `bank_down` |

All four plans, some with fewer steps, then passed a trial on b6a020a with seed 1.

### The runs

Each cell has thousands of decisions and the longest wait. A run passed unless it says otherwise. The load average was
30 to 115 on 32 cores, builds and the test suite ran at times, and a cold start often cost about 10 s, so the waits are no
speed figures. Only `restarts` had `--timed`: its five restarts cost 0.04 to 0.14 s.

| Plan | Seed | Faults | 1a84636 | 521a468 | ac33a61 |
| --- | --- | --- | --- | --- | --- |
| `restarts` | 51101 | 5 | 576; 2 s | | |
| `foundings` | 51102 | 2 | 248; 46 s; 1 convicted | 129; 64 s | 125; 70 s; 3 convicted |
| `stops` | 51102 | 4 | 659; 98 s | 802; 86 s | 634; 106 s |
| `slow-banks` | 51102 | 6 | 675; 10 s; **failed** | 677; 9 s | |
| `doubts` | 51102 | 4 | 1,038; 78 s | 1,023; 81 s | |
| `mix-wide` | 51103 | 22 | 1,259; 21 s | 1,216; 19 s | 1,386; 23 s |
| `mix-five` | 51103 | 18 | | 1,032; 16 s | 974; 16 s |
| `small-heaps` | 51102 | 1 | | 577; 35 s | |
| `mix` | 51103 | 17 | | 1,236; 16 s | |
| `lost-disks` | 51104 | 10 | | 1,175; 19 s | 1,182; 16 s |
| `lost-disks-behind` | 51104 | 8 | | 1,278; 18 s | |
| `outside` | 51104 | 9 | | 644; 9 s | |
| `kills` | 51105 | 14 | | 934; 18 s | |
| `members` | 51105 | 6 | | 1,116; 7 s | |
| `paused-log` | 51105 | 3 | | 307; 87 s | |
| `slashes` | 51105 | 3 | | 469; 41 s; 4 convicted | |
| `rotations` | 51105 | 9 | | 707; 13 s | |
| `full-disks` | 51105 | 6 | | 722; 11 s | |
| `damage` | 51105 | 8 | | 1,122; 9 s | |
| `long-pauses` | 51105 | 6 | | 873; 28 s | |
| `cuts` | 51105 | 10 | | 706; 11 s | |
| `pauses` | 51105 | 12 | | 793; 12 s | |
| `one-way` | 51105 | 12 | | 1,023; 11 s | |

`planted` caught all three bugs on 521a468 (seed 51106). The convictions were rightful: `slashes` provokes them, and a lane
that runs on its first pack misses its seals if that lasts. `doubts` has now had new runs under its narrowed rule.
`soak`, timed kills and separate machines were not run.

521a468 is 1a84636 with the fix below. ac33a61 then took back a change to the collector's threads and flags, and to how
verified batches and claims are held in memory. There was time to repeat only the plans in its column.

### A bank that was blamed wrongly

In `slow-banks` on 1a84636, one answer of 484,595 was `bank_down`, 2.7 s after the bank had woken from a freeze of 2.6 s.
The payment was executed once, by another gateway. A gateway's pauses for a rival's claim had used up its own tries, so
after fencing the rival it gave up without trying the bank. 521a468 fixed that, and the plan passed with the same seed and
rule. A seed does not repeat the timing, so the firmer evidence is the case that the fix added to `FaultsTest`.

### Changes to other fault tests

The changes from b34af40 to ac33a61 were reviewed apart from their writing. No test that existed became less strict.

| Change | Finding |
| --- | --- |
| `PaymentSide`'s stand-in board confirms every founding | It only lets the shards start. `FounderTest` and `SecondFoundingTest` cover refusals |
| The ledger is handed the seeded generator, there and in the simulator | Seeds and limits are the same, but a seed may now give another schedule |
| `FaultsTest`, `ChaosTest`, `SeveralMachinesTest` | Only additions. The new knobs do nothing by default |
| `AccessTest` lists three more peer methods | It still requires the exact set for each role, and the operator gains nothing on the ledger |
| `SecondFoundingTest` expects `in_doubt` of a cancellation, where it first had `retry` | As strict: one exact status, which the manual allows, and the bank's record is checked as before |
| `LocalClusterTest` expects `checked` with no trust file | Stricter |

## After the changes for overload

Every run is of 7c97adb, on one 32-core machine at 6,000 a second, and each passed at its only attempt. The check was unchanged.
The timed runs had the machine alone, and the others ran in pairs on 16 cores each.

| Plan | Seed | Thousands of decisions | Faults | Longest wait, s |
| --- | --- | --- | --- | --- |
| `kill`, `pause` and `cut` of `log-leader` and `ledger-leader`, each three times running, `--timed` | 62201 | 1,053 | 18 | 0.26, 0.78 and 0.68; 1.8 in the cold start |
| `restarts`, `--timed` | 62202 | 590 | 5 | 0.17; 2.4 with no fault |
| `mix-wide` | 62203 | 1,036 | 21 | 22 |
| `mix-five` | 62203 | 905 | 22 | 15 |
| `lost-disks` | 62203 | 1,243 | 10 | 15 |
| `cuts` | 62203 | 682 | 10 | 7 |
| `pauses` | 62203 | 738 | 12 | 11 |
| `one-way` | 62203 | 903 | 12 | 8 |
| `slow-banks` | 62203 | 651 | 6 | 6 |
| `foundings` | 62203 | 238 | 2 | 43 |

Except in `lost-disks` and `foundings`, the paired runs' longest wait came with no fault in force. In `pauses`, the cold start's backlog
lasted into the first freeze, where a payment waited 7.5 s. That run was not timed, and its client was late for 3.8 s of that wait.

The other plans, `planted`, `soak` and separate machines were not repeated. Nothing was run on bcfddd0, which changes the
election timeout and the gateway again.

### Overload

`bench --rate 150000 --batch 100 --seconds 60 --timeout 60` ran against `up`, on all 32 cores. The ledger's leader was killed
at 15 s and started at 20 s. The log's leader was frozen for 1 s at 35 s.

| Measure | Result |
| --- | --- |
| Paid | 107,400 a second. The gateways' counters, read every 1 to 3 s, gave at least 29,000 a second in the 60 s, and 65,000 from the kill on |
| Wrong answers; convictions | 0; 0 |
| Changes of leader seen in those readings | one for each fault |
| Told `overloaded` at least once | 6.7 million of 9 million |
| Waits | p50 11 s, p99 34 s, longest 63 s |
| Unfinished | 100, a list's worth, with no receipt after 60 s of retries. So `bench` exited with code 3 |

Overload is not served in order: some payments waited five times the median. The manual promises no order.

### What the check covers of these changes

| Promise | Covered by |
| --- | --- |
| A second lost leader costs under 1 s, and a dead one is replaced at once | The timed run, with faults 6 to 12 s apart |
| The timeout doubles up to a limit, and falls back | Nothing directly. No plan unseats leaders fast enough to reach the limit |
| A late answer from the ledger, or a read through waiting writes, pays nothing twice | Promise 4, "Gateways tell the truth" and "The ledger remembers"; under a deep backlog, only `bench` |
| A gateway waits 3 s for a busy leader | Nothing judges that time |
| `overloaded` did nothing, and the item may be sent again | Promise 4 and "An id has one slot". Clients met it in six plans. The limits' values are not judged |
| An overloaded cluster keeps paying, and keeps its leaders | The one `bench` run |
| The Java client waits longer each time, up to 2 s | Nothing: the check has its own client |
| A log replica takes its whole heap at the start | Nothing |

## After the last change for overload

Every run is of bcfddd0's code, on one 32-core machine at 6,000 a second, and each passed at its only attempt, with no conviction.
The check was unchanged. The timed run had the machine alone, and the others ran in pairs on 16 cores each.

| Plan | Seed | Thousands of decisions | Faults | Longest wait, s |
| --- | --- | --- | --- | --- |
| `kill`, `pause` and `cut` of `log-leader` and `ledger-leader`, each three times running, `--timed` | 73301 | 1,054 | 18 | 0.27, 0.54 and 0.55; 2.0 in the cold start |
| `mix-wide` | 73303 | 1,064 | 21 | 28 |
| `mix-five` | 73303 | 995 | 21 | 29 |
| `lost-disks` | 73303 | 1,255 | 10 | 17 |
| `cuts` | 73303 | 637 | 10 | 10 |
| `slow-banks` | 73303 | 648 | 6 | 10 |
| `doubts` | 73303 | 881 | 4 | 75 |
| `stops` | 73303 | 717 | 4 | 75 |
| `pauses` | 73303 | 716 | 12 | 10 |

Except in `lost-disks` and `stops`, the paired runs' longest wait came with no fault in force. In `cuts` and `pauses`, the cold start's
backlog lasted into the first fault, on the log's leader. Payments waited 1.9 and 2.1 s there, over the goal of 1 s. Those runs were not
timed, and their clients were late for 1.2 and 0.9 s of those waits.

The longest wait with no fault in the two mixes was 28 and 29 s, against 22 and 15 s on 7c97adb. With one run of each, on other seeds,
that neither shows a slower start nor rules one out.

`restarts`, `one-way` and `foundings` last ran on 7c97adb. `kills`, `long-pauses`, `lost-disks-behind`, `damage`, `full-disks`, `outside`,
`slashes`, `rotations`, `members`, `paused-log`, `small-heaps`, `mix` and `planted` last ran on 521a468. `soak` and separate machines
last ran on a83a023. No plan aims at the election timeout's limit of 1.2 s, or judges the Java client's back-off.

### Overload, repeated

The command and the faults were [as before](#overload), on all 32 cores.

| Measure | Result |
| --- | --- |
| Paid | 144,000 a second. The gateways' counters, read every 1 to 2 s, gave at least 84,000 a second in the 60 s |
| Wrong answers; unfinished; convictions | 0; 0; 0 |
| Changes of leader seen in those readings | one for each fault |
| Told `overloaded` at least once | 2.7 million of 9 million. So `bench` exited with code 1 |
| Waits | p50 0.36 s, p99 7.7 s, longest 26 s, or 27 s for a hold or claw-back |

The cluster nearly kept up, so this run had a much shallower backlog than the one on 7c97adb. One run of each does not show that
the change caused the difference.

## The results as they stood at 7a7aeed

On one 32-core machine, with 6,000 a second offered. Two plans ran at a time on 16 cores each, and a run with `--timed` had
all 32. Plans with long stops sent fewer decisions than were due. The
[section above](#after-the-last-change-for-overload) has every run.

| Run | Commit | Decisions | Faults | Promises broken |
| --- | --- | --- | --- | --- |
| `mix-wide`, `mix-five`, `lost-disks`, `cuts`, `slow-banks`, `doubts`, `stops`, `pauses` | bcfddd0 | 6.9 million | 88 | none |
| The log's and the ledger's leader killed, frozen and cut off, each three times running, with `--timed` | bcfddd0 | 1.1 million | 18 | none; the longest wait was 0.27 s in a kill, and 0.55 s in a freeze or cut |
| Not repeated: `restarts`, with `--timed` | 7c97adb | 0.6 million | 5 | none; the longest wait in a restart was 0.17 s |
| Not repeated: `one-way`, `foundings` | 7c97adb | 1.1 million | 14 | none |
| Not repeated: the other 12 plans but `soak` | 521a468 | 10.0 million | 90 | none; `planted` caught all three bugs |

The rows marked "not repeated" predate bcfddd0, which changed when the election timeout doubles, and how a gateway times a grant.
Waits are judged only with `--timed`, and only during a fault. That run's cold start cost 2.0 s. On 16 cores, the start's backlog
lasted into the first fault of `cuts` and of `pauses`, where payments waited 1.9 and 2.1 s.

The check does not overload a cluster. On bcfddd0, [`bench`](../sandbox/bench.md) offered 150,000 a second for 60 s, while the ledger's leader
was killed and the log's frozen for 1 s. It paid 144,000 a second and finished all 9 million decisions, of which 2.7 million were
first told `overloaded`. The longest wait was 26 s, or 27 s for a hold. No answer was wrong, and nobody was slashed.

**The runs below are of the earlier commit a83a023**, and have not been repeated. They are the only ones of power loss,
separate machines and flat memory. They ran on virtual machines, from the release archive, without `--timed`. On separate
machines, a log replica and the driver had 8 cores each and any other machine 4, with TLS over a tunnelled network. The
[section above](#the-runs-before-the-release) has the timetables.

| Run | A second | Decisions | Faults | Longest wait, s | Promises broken |
| --- | --- | --- | --- | --- | --- |
| 30 minutes on 18 machines, 2 lanes and 2 shards: kills, pauses, cuts, power loss, emptied and old disks | 6,000 | 10.8 million | 205 | 8.7 | none; heaps rose by 1.3 MiB at most |
| Power off for 3 s, 3 replicas: each log and ledger node, each group, everything | 6,000 | 3.5 million | 13 | 0.5 for a replica, 6.3 for a group, 7.9 for everything | none |
| The same, 5 replicas | 6,000 | 3.5 million | 17 | 0.5, 8.5 and 8.5 | none |
| `soak`, on one 8-core machine | 4,000 | 7.3 million | none | | none; heaps rose by 4.4 MiB at most |

## Payouts, outcomes and the upgrade

The promises were listed afresh from the manual. One Java file was opened, `Backlog`, to plant a bug in it.

| Problem | Chosen | Instead of, and why |
| --- | --- | --- |
| Where payouts go in the load | a third of every plan's decisions | A plan of their own, which would meet few of the faults. A seed therefore draws another load than it did before. |
| Showing "with no further call" | a client stops at the first answer with a receipt, and the ending only reads | Polling by repeats, which would itself carry the payout and hide a log that forgets |
| When the log has finished | two equal readings of its four lists, with nothing in hand, and then 8 s of silence in the feed | One reading, which can miss a payout on its way from one list to another |
| What a word may say before the end | the final outcome, `unknown`, or an earlier state that no answer before the read had ruled out | Judging only final words. That would have missed the first bug below. |
| Open demands across an upgrade | 4% of receipts are demanded until it ends, and the judge requires that some were open | Stopping the log and the watches to hold one open, which is no longer under load |
| Delay between replicas | a relay in the check | `netem`, which this kernel lacks. Partitions cannot be combined with the relay. |

`doubts resume` is not covered. A person's rulings need the engine's records of cancellations, and would need exceptions in
half of the judges.

### What it found

| Run | Finding | Outcome |
| --- | --- | --- |
| `short`, 3f6e84c | A repeated payout with `wait_ms` 0 said `pending` and `not_sent` of one that was paid or cancelled, 41 times | The first fix, 015f7bd, read the log's own book, which lags: 10 to 57 cases a run remained. f6bfbd1 asks the ledger. |
| `upgrade`, 7034c03 | The last board node to be upgraded halted as the board left Raft: its folder was deleted while a file was being prepared in it. It is a race, seen in one of three runs before the fix. | Fixed in 53c4d77 |
| `upgrade`, 0375608 | A decision that the old release logged cannot be cancelled by id | No promise broken: the refusal is safe, and names the way. The check accepts it for such decisions alone, and cancels at a gateway. |

Faults in the check itself: a run's random name began `RE62`, so that its accounts were refused as bad IBANs, and names now begin `RUN`.
It looked for the board's level in the status and not the metrics. It took a streamed answer with a length for plain JSON.

### The runs

Each had 8 cores of a machine with a load average of 30 to 100, so the waits measure nothing and are left out. The rate was chosen beforehand.
"Stale" counts the first finding.

| Plan | Seed | Commit | A second | Decisions | Promises broken |
| --- | --- | --- | --- | --- | --- |
| `short` | 1 | 3f6e84c | 200 | 11,000 | 41 stale |
| `upgrade` | 101 | 7034c03 | 200 | 48,201 | the halt; the check then stopped on its own fault |
| `upgrade` | 102 | 0375608 | 200 | 36,556 | 10 stale; the refused cancellations |
| `real-banks` | 201 | 0375608 | 300, of which 263 were sent | 32,947 | 39 stale |
| `old-ledgers` | 201 | 0375608 | 300 | 42,774 | 35 stale |
| `short` | 1 | f3266f6 | 200 | 11,805 | 11 stale |
| `bank-outage` | 1 | f3266f6 | 200 | 20,244 | 17 stale |
| planted `payouts-not-inherited` | 301 | 7bfdb3c | 200 | 10,987 | caught: 108 payouts never finished; 7 stale |
| `far-apart` | 501 | 431af89 | 200 | 26,973 | 30 stale |
| `upgrade` | 101 | 0d51b04 | 200 | 45,018 | 57 stale |
| `keyed-banks` | 601 | 37f14e5 | 200, of which 185 were sent | 17,917 | 14 stale |
| `short` | 1 | 53c4d77 | 200 | 12,066 | 6 events not in the feed, when the check stopped reading after 8 s of silence |
| `upgrade` | 101 | 53c4d77 | 200 | 42,195 | none |
| `short` | 1 | 4f8c808 | 200 | 12,019 | none |

The six were cancelled decisions that were then sent as payouts. Each was answered at once, and two like them had their events about 28 s
later, when the leader takes payouts up. The manual gives the feed no deadline, so the check was wrong. It now reads the feed for at
least 30 s, and still requires every final event.

No plan with a partition ran, nor any other of the older plans but `short`. The four new plans last ran before f6bfbd1. The planted
patch was refitted to the moved code after its run.

### Repeated on the last code

Nine plans ran on c827c89 with seeds 91941 to 91949, at 500 a second, two at a time on a shared machine: `upgrade`, `second-faults`, `mix`, `far-apart`, `slow-banks`,
`keyed-banks`, `old-ledgers`, `real-banks` and `bank-outage`. They logged 649,000 decisions. Waits were not judged, and no run gave cause for a slash.

Eight passed. `second-faults` failed, with "waited 120 s in vain until board-6 was back". The board's lead now passes in turn, so it reached the node with the wrong
address. The check restarted that node, and then waited for it to be ready, which its own next step forbids. The record showed the node keeping up, and seals at most 1.1 s apart.
The wait now also ends when that node says it is unready while the one that it cannot dial leads. A second reader found that as strict. With the same seed, on 1e6312f, the plan
took the same path and passed.

### Tests that were made strict again

| Test | Had lost | Now |
| --- | --- | --- |
| The board's rules and floods | level 1 | run at both levels |
| The simulator's steward | It settled any doubt that the bank had booked, which could hide a sweep that never asks. | It settles only an attempt that another overtook. No seed up to 400 reaches that case. |
| The `lag` fault | any fence overtaking a transfer | Gateways are paused, and 61 transfers were overtaken in one run. It no longer requires one payment to be fenced twice. |
| `MixedBanksTest` | proof that the killed gateway had thousands in hand | It reads that count before the kill. |

## Growth, liars and the banks' terms

The promises were listed afresh from the manual, and no source file was opened. The liar's options were read off the command line of a running drill.

| Problem | Chosen | Instead of, and why |
| --- | --- | --- |
| Showing that cash-outs go first, on a busy machine | make a bank's rate limit the bottleneck, and judge the order of its list | Waits, which would measure the machine. The cost: the queues before the bank are not filled, and two-call files are not covered. |
| Telling which gateway ignored `Retry-After` | each gateway has a path of its own in the relay | The bank's counts, in which a burst after the wait looks like a request during it |
| Where returns go | about one a second in every plan | A plan of their own, which would meet few faults. They found a fault in their first run with a killed bank. |
| Showing that an id keeps its slot through growth | in every plan, five old payments a second are sent again by every route | Repeats when a step ends, which would miss the seconds in which ids change hands. A seed therefore draws another load than before. |
| How the load learns of growth | it rereads the trust file | Orders from the injector, which separate machines do not have |
| Who rules among mixed banks | a person only at banks with neither fences nor lasting keys | One who rules on every listed doubt, and so hides a payment that would never have ended by itself |
| Showing that a new judge can fail, without the source | controls, which take an assumption away; doctored records in the unit tests | Patches alone. The lanes' author wrote one for growth. |

### What it found

| Run | Finding | Outcome |
| --- | --- | --- |
| `mixed-banks`, seed 7001, ce49830 | The sandbox bank forgot its returns when it was killed, so one was never recorded | The bank now syncs them. The same seed passed on cbad0c27. |
| `foundings`, seed 7007, f1583857 | Lanes that were founded a second time answered 42 look-ups of logged ids, some of them paid, with 404 | Since 62850c79 a lane answers 503 until the board shows that it is not behind. The same seed passed on 81fef43d. |

Faults in the new plans themselves, before they were first committed:

| Plan | What was wrong | Now |
| --- | --- | --- |
| `payday` | Two clusters on 4 cores kept its client 72 s behind, so no cash-out met the file | Unchanged. It passed alone, with the same seed. |
| `liars` | A babbling liar is often not serving when its turn comes, so it never led, and the plan rightly said that it had tested nothing | It gets turns until its own counter shows the lie. |
| `mixed-banks` | The killed sandbox bank forgot a transfer that it had called pending. That is listed only at its next look-up, 16 s later, and the person had begun before. | The person waits until no old payment is at a bank. The judge is unchanged. |
| The control for priority | It sent the file as `instant`, and passed twice: the cash-outs waited about 2 s all the same. Only the first of them waited 13 s, and the judge skipped any that came before the file's first transfer. | The judge takes those too, and the control marks the cash-outs as bulk. |
| `growth` | It guessed the newcomer's steps before they were documented, and stopped there | It uses `init join --newcomer`. |

### Runs of this round

All were on one machine, two or three at a time on 4 to 9 cores, with Java's quick compiler alone in all but the first three. So the rates
are low, and waits were judged only where it says so. The rate is the one reached, with any file or burst.

| Plan | Seed | Commit | A second | Result |
| --- | --- | --- | --- | --- |
| `payday` | 7001 | fa28438 | 171 | failed: see above |
| `short` | 7002 | fa28438 | 162 | passed |
| `no-funds` | 7001 | fa28438 | 201 | passed |
| `payday` | 7001 | fa28438 | 287 | passed |
| `liars` | 7001 | fa28438 | 201 | failed: see above |
| `mixed-banks` | 7001 | fa28438 | 528 | failed: see above |
| `throttled` | 7001 | ce49830 | 156 | passed |
| `overdue` | 7001 | ce49830 | 201 | passed |
| `seven-liars` | 7003 | ce49830 | 201 | control: caught |
| `keys-forgotten` | 7003 | ce49830 | 200 | control: caught |
| `age-limit-not-set` | 7003 | ce49830 | 201 | control: caught |
| `liars` | 7001 | ce49830 | 201 | passed |
| `file-sent-as-instant` | 7003 | ce49830 | 286 | control: missed |
| `mixed-banks` | 7001 | ce49830 | 504 | failed: see above |
| `limit-not-told` | 7003 | ce49830 | 287 | control: caught |
| `file-sent-as-instant` | 7003 | ea8264b | 286 | control: missed |
| `growth` | 7004 | ea8264b | 201 | failed: see above |
| `cash-outs-sent-as-bulk` | 7003 | ea8264b | 286 | control: caught |
| `short` | 7005 | 2302ad5 | 301 | passed |
| `mix-wide` | 7006 | 3fa741e | 301 | passed |
| `old-ledgers` | 7006 | 3fa741e | 86 | passed |
| `drive` while `up` adds a lane, a shard, a bank and a party | 8801 | f158385 | 201 | passed |
| `growth` | 7004 | 3fa741e | 201 | passed |
| `far-apart` | 7007 | f158385 | 201 | passed |
| `foundings` | 7007 | f158385 | 186 | failed: see above |
| `mixed-banks` | 7001 | cbad0c2 | 398 | passed |
| `slow-banks` | 7007 | f158385 | 201 | passed |
| `keyed-banks` | 7008 | cbad0c2 | 181 | passed |
| `members` | 7007 | f158385 | 201 | passed |
| `lost-disks` | 7008 | cbad0c2 | 201 | passed |
| `earlier-lanes-not-asked` | 7009 | a397a0e | 201 | planted: caught |
| `add-bank:log,add-gateway:all` | 7010 | a397a0e | 201 | passed |
| `split-watches` | 7010 | a397a0e | 156 | passed |
| `payouts-not-inherited` | 7009 | a397a0e | 201 | planted: caught |
| `slashes` | 7011 | a397a0e | 193 | passed |
| `doubts` | 7011 | a397a0e | 201 | passed |
| `rotations` | 7011 | a397a0e | 201 | passed |
| `foundings` | 7007 | 81fef43 | 118 | passed |
| `paused-log` | 7011 | a397a0e | 55 | passed |
| `damage` | 7011 | 81fef43 | 201 | passed |
| `second-faults` | 7011 | 81fef43 | 201 | passed |
| `payday` | 9102 | dfedfb8 | 287 | passed |
| `mixed-banks` | 9102 | dfedfb8 | 388 | passed |
| `kills` | 9102 | dfedfb8 | 187 | passed |
| `mix-five` | 9102 | dfedfb8 | 201 | passed |
| `no-funds` | 9102 | 7f56235 | 201 | passed |
| `liars` | 9102 | dfedfb8 | 201 | passed |
| `cuts` | 9102 | 7f56235 | 201 | passed |
| `growth` | 9101 | dfedfb8 | 301 | passed |
| `throttled` | 9102 | 7f56235 | 156 | passed |
| `overdue` | 9102 | 7f56235 | 201 | passed |
| `calm-growth`, with `--timed`; its longest wait was 0.75 s | 9101 | 7f56235 | 201 | passed |
| `real-banks` | 9102 | 7f56235 | 185 | passed |
| `upgrade` | 9102 | 7f56235 | 201 | passed |
| `restarts` | 9102 | 7f56235 | 201 | passed |
| `pauses` | 9376 | c7fb549 | 300 offered | passed |
| `one-way` | 9486 | c7fb549 | 300 offered | passed |
| `bank-outage` | 9671 | c7fb549 | 300 offered | passed |
| `outside` | 9495 | c7fb549 | 300 offered | passed |
| `mix` | 9664 | c7fb549 | 300 offered | passed |
| `lost-disks-behind` | 9510 | c7fb549 | 300 offered | passed |
| `stops` | 9870 | c7fb549 | 300 offered | passed |
| `long-pauses` | 9739 | c7fb549 | 300 offered | passed |
| `payday` | 9149 | b96c10a | 300 offered | **failed**: see below |
| `payday` | 9149 | c7fb549 | 300 offered | **failed** in the same way |
| `payday` | 9149 | b96c10a | 300 offered | passed, which clears nothing |

### A cash-out could wait behind a file at a bank's rate limit

In the two failed runs, 18 and 17 of about 240 checks found a cash-out that had waited for much of the file, up to 1,878 of its 5,875 payments among those listed. Everything else held in the first run. The second and third
were made only to learn whether the last change to the log had caused it. It had not, and the failure comes and goes.

All of a gateway's loops shared one `RequestPacer`, which knew no priority, so a file's loops took each turn as it came free.
A test in simulated time confirmed that. [sharing-a-bank.md](sharing-a-bank.md) has the fix and the runs since.

## After the payment path was rebuilt

Each run had an 8-core machine to itself, at 2,000 a second unless it says otherwise. That overloads the plans with two lanes or five replicas, whose median waits were 3 to 48 s. It is also why they found so much.

| Commit | Passed | Failed |
| --- | --- | --- |
| fead7672 | 32 plans, with seeds 7021 to 7032. Among them were `upgrade` from 0.2.0, `payday` at 1,000, and `pay-anew` at 200 with seed 1. | `overdue` (7026), `pay-anew` at 1,000 (7021), `doubts` (7025), `old-ledgers` (7026) |
| 32a5711d | the first two of those failures, with the same seeds; `mix-five` and `mix-wide` at 1,000; `mix` and `real-banks` at 6,000, sharing 32 cores | `lost-disks-behind` (7023), `growth` at 1,000 (7131), and `pay-anew-short` in CI |
| e5d47b43 | `doubts`, `lost-disks-behind`, `overdue` and `pay-anew-short`, with the same seeds; `mix`, `kills` and `keyed-banks` | **`old-ledgers` (7026)** |

`small-heaps`, `soak` and the planted bugs were not run.

| Failure | Cause | State |
| --- | --- | --- |
| `old-ledgers`, the second time: 248 receipts were paid twice | [A shard granted unwitnessed](witnessing-the-ledger.md#a-window-of-seconds), and was then put back on a copy. | [Fixed later](bugs/old-ledger-unwitnessed.md) |
| `overdue`, `pay-anew`: payouts at healthy banks were left to a person | [The leader took them up after their age limit.](paying-anew.md#runs-and-wrong-turns) | Fixed |
| `doubts`, `old-ledgers`, `lost-disks-behind`, `pay-anew-short`: a cancelled payout read `in_doubt` | A new ledger leader does not know what the watches have seen, and called every unpaid end a doubt until they called. | Look-ups now say `unknown`. A gateway that waits over 1.3 s for a witness still says `in_doubt`, so this can recur. Replicating the witnessed index would end it. |
| `doubts`: one lost transfer was not in the first of two listings | It was claimed 0.6 s before that listing, long after the fault, and so was too young to list. | The check assumes a cluster that keeps up. It is unchanged. |
| `growth`: no receipts for 120 s after every node was killed | The log answered `disk_low`, on a disk of 8 GB. The plan ended before its last steps, and its other violations were not traced. | It needs a run with more disk. |

## Since every grant waits for a witness

All ran on 8 cores of a busy machine, mostly beside builds or a second cluster. All but the first had `TALLYWAY_JAVA_OPTS=-XX:TieredStopAtLevel=1`,
which spares the cores the optimising compiler. "Later" is a build just after 07ef1c8e. No plan was changed.

| Plan | Seed | Commit | Rate offered | Result |
| --- | --- | --- | --- | --- |
| `old-ledgers` | 7026 | 148c211f | 6,000 | **stalled** after the second fault, and was stopped before the judge |
| `old-ledgers` | 7026 | 148c211f | 6,000, of which 613 were carried | passed |
| `old-ledgers` | 7026 | b059070f, on 14 cores and with the usual compiler | 6,000, of which 2,484 were carried | passed |
| `old-ledgers` | 8101, 8102 | 148c211f | 600 | passed |
| `old-ledgers` | 8103, 8104, 8105, 8107, 8108, 8109 | later | 200 | passed |
| `old-ledgers` | 8106, 8110 | later | 200 | stopped unfinished, for lack of time |
| `pause:ledger-all`, five times | 3 | 148c211f | 600 | passed |
| `doubts` | 8201 | 148c211f | 600 | **failed**: [two doubts were unlisted](bugs/doubt-unlisted-after-cold-start.md) |
| `doubts` | 8201 | later | 600 | passed |
| `lag:bank` | 8202 | 148c211f | 1,000 | **failed**: 7 payments were fenced while their gateways waited. The simulator had the same cores. It was not traced or repeated. All 3,768 slow payments kept to 15 s. |
| `payday` | 9149 | 148c211f | 600 | passed |
| `upgrade` from 0.2.0 | 8203 | 148c211f | 600 | passed |
| `mix` | 8301 | later | 200 | passed. A first start failed for lack of `nft`. |

**Why 7026 stalled.** With no idle time on any core, copying the disks kept the ledger frozen for 4.3 s, so the watches dropped their links. One shard's
freshly started leader had not taken them up again when it was killed 5.1 s later. No watch had a later mark, so no grant had left, and the copy rightly served.
The disks that the plan then put back were the old ones, and were rightly refused. With some idle time, a mark came within 1.0 s of each of five freezes
of up to 5.5 s, so the redial is not at fault. The plan assumes that each shard gets a mark in the 5 to 8 s after the freeze, and needs the cores for that.

The judge of `doubts` again excuses no bank, and a payment to a slow bank again has 15 s. Both had been loosened, and these runs had them as they were.

## On starved cores

Each run had 3 or 4 cores, which it shared with other clusters, on a machine with a load of 170 to 390. "Stalls" means that a script also froze one node, or all of a role, for 0.3 to 4 s
every few seconds, without telling the judge. "Fixed" is 74faf4be with 5d1afe2d. `old-ledgers` had `-XX:TieredStopAtLevel=1`, and so did `lag:bank` but for its first run. No plan was changed.

| Plan | Seed | Commit | Rate offered | Result |
| --- | --- | --- | --- | --- |
| `payday` | 9149 | 74faf4be, 3d0bb2ff, ec99cd1b | 300 | passed on each |
| `short`, `pay-anew-short` | 1 | 74faf4be, ec99cd1b | 200 | passed on each |
| `short`, `pay-anew-short`, with stalls | 13 and 23; 12 and 22 | 74faf4be, then 3d0bb2ff | 200 | passed |
| `key-terms:bank` and five pauses, with stalls | 11 | 74faf4be | 100 | passed |
| `payday`, with stalls | 14 | 74faf4be | 300 | passed |
| `payday`, with stalls | 31 | 3d0bb2ff | 300 | **failed**: [cash-outs lost their priority](bugs/cash-out-loses-its-priority.md) in 61 of 238 checks. Every other promise held. |
| `old-ledgers` | 8110 | fixed | 200 | passed |
| `old-ledgers` | 8106 | fixed | 200 | **failed**, with no promise broken: see below |
| `old-ledgers` | 8106 | 3d0bb2ff | 200, of which 16 were carried | passed |
| `lag:bank` | 8202 | 74faf4be, twice | 1,000, of which 191 and 505 were carried | **failed**: 68 and 346 payments were fenced, and 483 and 62 took over 15 s |
| `lag:bank` | 8202 | fixed | 1,000, of which 594 were carried | **failed**: 128 were fenced, and 52 took over 15 s |
| `lag:bank` | 8202 | 3d0bb2ff | 200, of which 168 were carried | **failed**: 42 were fenced, and one took over 15 s |

**Why 8106 failed.** Gateways had given only 27 answers of paid before the first rollback, and none of those receipts was sent again during it. So the judge rightly said that this rollback had tested nothing.
Nothing was executed on the old disks. The second run was made because the first had shared its cores with the simulator, but it was no less starved, and both prove little.

**Why `lag:bank` fails.** [One cause of its fences is fixed](bugs/fenced-while-its-grant-waits.md). About nine in ten, before and after, came while the transfer was already on its way, which takes 0.6 s in which the ledger hears nothing from the gateway.
That is put down to the lack of processors, by inference: no process's stalls were measured, and the plan has not been run on quiet cores since. Nothing was lost or paid twice.

## Since shards keep marks on the board

Every run was of 72e85915, once, without `--timed`, and passed. A local plan had one virtual machine of 8 cores, which was too small for 2,000 a second.

| Plan | Seed | Offered, and carried, a second | Note |
| --- | --- | --- | --- |
| `old-ledgers`; `split-watches` | 43101; 43102 | 2,000, 940; 1,000, 850 | |
| `board-outage`; `kills` | 43103; 43104 | 2,000, 875; 2,000, 1,632 | |
| `named-seals` | 43105 | 1,000, 953 | All 219 demands that named a seal were answered, the slowest in 9.2 s. The log answered 104 while every watch was frozen. |
| `name-seals:log+shared-damage:log,restart-beside-loss:log,kill:all` | 43112 | 1,000, 867 | |
| `oversleep`; `pay-anew`; `doubts` | 43106; 43107; 43108 | 1,000, all | In `oversleep`, none of 1,764 overdue payouts was sent when its gateway or log node woke. |
| `party-censors:board,party-halts:board` | 43109 | 1,000, all | No payment waited a second under either liar. |
| `kill:ledger-all+outage:watch,roll-back:ledger+outage:watch,roll-back:ledger+empty:watch,kill:ledger-leader+outage:watch-all` | 43113 | 1,000, all | |
| Power loss on 8 machines, with the engine that pays anew | 43111 | 2,000, all | See below. |

Each power cut dropped unsynced writes, and the restart marks were deleted as a reboot would.

| Without power | For | Longest wait |
| --- | --- | --- |
| one log replica; the whole log | 3 s | under 1 s; 14 s |
| the ledger, the gateways and the watches | 3 s | 18 s |
| the board | 20 s | Payments went on for 15 s, and then waited 19 s. |
| all but the bank | 3 s | 28 s |
| the same, and the log came back 42 s after the board | 45 s | 64 s |

The slowest seal took 15.4 s of its 30, so the wait for the margin left the lane nearly all of its time.

`scale flood --over 120 --pay 1000` had all 200,000 demands answered. None of its 180,000 payments was refused, and no `pay` waited over 0.2 s, so marks got through. The payments ended before the flood did.

**A mix that can fail with no bug.** `far-apart:ledger,strand:gateway,overdue:bank` once left 143 payouts `too_old` on starved cores. `overdue` cuts the age limit to 15 s for the whole run, but the judge excuses only the bank
that it took down. So any other stall of over 15 s is reported, though the log is then right to stop. The same seed, 296829, passed on quiet cores. The first run's record is gone, so its stall is put down to the lack of processors by inference.

## With freezes, limits, batches and reissues

Each run offered 200 decisions a second, without `--timed`, on 7 cores that other work shared. Median waits were 3 to 22 s, so these runs say nothing of speed.

| Plan | Seed | Commit | Result |
| --- | --- | --- | --- |
| `rivals` | 47061 | f30ecae8 | Passed. That seed had failed twice on 3 cores, the second time only by missed seals. |
| `freezes` | 88102 | f30ecae8 | Passed. |
| `keyed-banks` | 88104 | 9a961564 | Passed. |
| `brakes` | 88103 | 9a961564 | **Failed.** [Every gateway halted](bugs/cancelling-a-paid-public-part-halts-gateways.md). No other promise was broken. |
| `brakes` | 88103 | f05293f9 | **Failed** promise 8, with six missed seals. No gateway halted, and no other promise was broken. |
| `short` | 88105 | 05ae8f99 | Passed. |
| `brakes`, on 16 cores of its own | 88103 | 1f6666b9 | Passed. |

**`brakes` has passed only on cores of its own,** with no change to the product since it failed. Its second run shared the machine with the whole CI, at a load average near 190. Killed log nodes took up to 25 s to listen and 8 s more to serve, so the lane
twice had no quorum for about 35 s. The judge excuses only the outage that it caused, which ends when it starts the process. That the lack of processors alone made the starts slow is an inference:
the same faults cost no seal in the first run or the last. The README lists it as a known issue.

The check restores no whole group from a backup, so a script did that at 9a961564, with no load, on two lanes and two shards of one replica each. It compared the answers with the banks' list, and found no breach.

| After | What held |
| --- | --- |
| both lanes were restored from earlier backups, and caught up | the limits and the hour's spending; an open, an approved and a cancelled batch; a revoked token; what was reserved of a hold, a payment and a cancelled payout |
| a payment came back that had been clawed back | The claw-back was listed as `ref_returned`. |
| a freeze, a restore of both shards from before it, and `doubts resume` | Nothing was paid, and `fetch` gave no file. Payouts from after the resumption went out once it was lifted. |

Reading the code against the manual found four bugs that no plan reaches: [a second payment through a line of reissues](bugs/successors-successor-pays-twice.md), [a freeze that a restore forgot](bugs/restore-forgets-a-freeze.md),
[a file fetched under a freeze](bugs/fetch-gives-a-file-under-a-freeze.md) and [an older claw-back that was not listed](bugs/older-claw-back-outlives-its-payment.md).

No plan judges scopes, revocation, the audit feed, the cap on claw-backs, `recorded`, the age of frozen or queued payouts, the sliding of the hour, or search, totals and export.

## Since open payouts lie in arrays, and relays carry bytes

| Change | What it could break |
| --- | --- |
| The leader's packed rows, and relayed answers as bytes | Each result is its own row's, an id has one slot and one receipt, and the bank gets what was logged. |
| A follower that wins admits its relayed rounds itself; repeats leave the door early | `retry` did nothing. An acknowledged payout finishes with no further call. |
| Bulk results gather at the gateway | A payment that its dead gateway never reported is paid once, and reads `paid` in the feed. |
| A 409 is waited out; each overdue claim goes to one sweep | At most once. A doubt ends by itself or is listed, and nothing is fenced while its gateway runs. |
| The door, a file's room and lent rates | Cash-outs go first, a file still moves, and a bank's limit is kept. |
| A lane opens its store beside its log | No receipt before a quorum has it, no false 404, and no late seal. |

Every run was of 3a1f863a, once, without `--timed` and with `-XX:TieredStopAtLevel=1`. It had 4 cores of a machine with a load of 140 to 580.
The later changes to sweeps (35c4499a) and to stopped rows (d640491a) were not in it.

| Plan | Seed | Rate | Result |
| --- | --- | --- | --- |
| `restarts` | 71001 | 1,000 offered | **Stopped unjudged** in its third step. Two other clusters shared its cores, and a board node took 42 to 58 s to start. |
| `cuts` | 71003 | 300 | passed, with 44,839 decisions |
| `slow-banks` | 71002 | 300 | passed, with 52,298. That includes `lag:bank`, which had failed on starved cores before. |
| `doubts` | 71005 | 200 | passed, with 49,987 |
| `office` | 71006 | 200 | **failed** with 1,335 violations, and its last step did not run. See below. |
| Lists through followers, by a script | 71101 | about 420 | no breach: see below |

`mix` and `payday` were not run with new seeds, for lack of time.

**These runs say nothing of speed.** Median waits were 2 to 12 s. In `cuts` and `doubts` a backlog of over 15 s stood before the first fault.
In `doubts`, the second round of rulings ended 110 s after its fault, and the others after 58 and 42 s. That was not traced.

**Why `office` failed.** The back office's repeats of payouts with a `ref` jammed. From 2,800 of 3,700 calls in half a minute, the share answered `unknown` with `awaiting_ref` grew to
5,908 of 5,909, each after about 5.3 s. That lasted until the office gave up, three minutes after the last restart of a log node. One claw-back still got this answer 3.5 minutes after the feed had called it paid.
At most once, the caps and the feed of outcomes held.

| Violations | What they are |
| --- | --- |
| 1,033 of "everything ends" | One is the index. The four others that the report shows are such payouts. |
| 265 of "what is recorded moves no money" | In the five shown, a payout had its one transfer, but its last answer had no outcome. |
| 37 of "the feed of acts" | The reader that begins at the end made no request, probably since the office never finished. |

The index, which was killed in that step, said that the log's nodes did not answer. It was ready about 20 s after the repeats had stopped.
Starved cores began this: a quarter of the calls got that answer before any fault. But the jam did not drain while callers repeated as the manual tells them to, and that may be a fault of the product.
Its cause in the code was not found, nor whether it is new. The run was not repeated.

**Lists through followers.** The check's usual load has only decisions of version 1, so a script of its own sent 35,694 rows in 84 s, always to a node that it last saw as a follower.
Files had 200 to 1,500 rows, and cash-outs came in lists of up to 30. Every id had text beyond ASCII, of two to four bytes a character, and 73% of the receipts held a version 2 decision.
Answers were plain or streamed, with or without receipts. Half of the banks had keys, and their median delays were 20 ms to 2 s.

The leader was killed, frozen and asked to stop. The fullest gateway, with 500 to 660 payments in hand, was killed, killed with the leader, and frozen.
The kills were timed by that count, so it is likely but not shown that results were gathering.

- Each of 29,255 receipts decrypted to exactly the decision that was sent, and each repeat had the same slot and bytes.
- Each of 34,404 acknowledged payouts was paid once, or rejected for a closed account, and the feed's last word agreed.
- 941 rows were given up after a first answer of `retry`. None was paid or reached the feed, and the 300 that were looked up gave 404.
- No row with a bad id got a slot, and no good row was refused beside one.

The script itself printed a failure, since it expected the reason `not_found` of those 404s, and a look-up says `no_such_id`. Its saved record was read again, and the run was not repeated.
It is not in the repository, so no plan yet sends an address or a descriptor.

## With stops, a mirror and a bank that takes files

### What is promised, and which plan judges it

The numbers are those of the list of promises that was drawn from the manual at e795ae19. The changelog of 0.5.0 gives those that have none. A plan judges a promise's main clause, and seldom its times or exit codes.

| Promises | Judged by |
| --- | --- |
| The brief's five: windows, seals, demands, at most once, the board's roots (B1 to B7; D1, D2, D5, D19, D21 to D23, D26, D27, D29, D30) | every plan, with three gateways; two receipts for a slot in `slashes` |
| Payouts, look-ups, the feed, returns, statements, privacy (D33, D37, D38, D40, D41, D44, D46, D114, D215) | every plan |
| Lost, old and damaged disks; restarts (D34, D35, D86 to D89, D91, D192) | `mix`, `restarts`, `old-ledgers`, `foundings`, `members`, `slow-disks` |
| Releases, claw-backs and reissues (D160, D162, D164, D165) | `rivals`, `office`, `treasury` |
| Limits and batches (D148, D151, D152, D154) | `brakes` |
| Freezes (D144 to D146) | `freezes`, `ageless`; for files, `treasury` |
| Callers, the feed of acts, search, totals and export (D155, D157, D159, D167 to D170) | `office` |
| Banks that are slow, limited or keyed (D31, D32, D59, D60, D71, D72, D127) | `payday`, `doubts`, `slow-banks`, `keyed-banks`, `mixed-banks` |
| Stops; a mirror; files and reports (D66, D67, D177) | **no plan until `treasury`** |
| Upgrade, growth, keys and stores (D98, D100, D103 to D106, D199, D200) | `upgrade`, `growth`, `rotations`, `cold-history` |

No plan judges the rest. These are the parts of it that a fault could break:

- the brief's scale (B10): 300 gateways, 200,000 demands and a billion leaves;
- six of the eight offences, withdrawals, write-offs and the spare bond order;
- a whole group's restore from a backup, with `doubts resume`;
- an undone return, and the rivals that are then taken out of a file;
- `fetch --send`, a plain outbox, a restored directory of files, and funding codes in a report;
- `owed`, `holds`, `reconcile`, `import`, `differences`, webhooks, and links for workers;
- the sliding of the hourly limit, a stop's expiry, holds under a stop, and the resuming of all of a bank by its listing;
- a bank that settles what it had rejected, a lost file that is ruled `rejected`, and the reasons `ref_returned`, `paid_and_replaced` and `long_at_bank`;
- the order that `outcome_at_ms` gives to an answer and an event;
- a loss of power, since a killed process keeps its unsynced writes;
- the command line's tables, the Java client and the worker's page.

### The plan `treasury`

`office` has a bank that carries only payments, but by HTTP. It has no stop, mirror or file. `treasury` adds two banks by amendment, which the ordinary load leaves alone, since that expects a payment to end within seconds.
It fetches files by the HTTP route, and not by `fetch --send`, so that every request is on the tape. `test_treasury.py` fails each of its checks with a doctored record, but for the list of things that a run must have seen.

A second reader found three holes in its judge, and no check that was too strict. Each has a doctored record that passed before, and fails now:

- It read a file's amount by dropping the point, so `1000` passed for `10.00`: a payment a hundred times too large.
- It did not compare a live bank's transfer with the decision's bank, amount, currency and account.
- It let an id change its slot, and let a logged id get a 404 or `barred`.

Two checks remain weak. Files are fetched within a second, so one is seldom ready when a freeze begins, and that check mostly tests the ledger's refusal to grant.
And the person rules only `not_executed`, which is rightly refused for a file whose fetch lost its answer. Such payments end on the list for a person, and are never reissued.

### Runs

Each ran once, without `--timed` and with `-XX:TieredStopAtLevel=1`, on four cores of a busy machine. From 94002 on, one plan's start overlapped the last one's collection. **They say nothing of speed.**

| Plan | Seed | Rate | Commit | Result |
| --- | --- | --- | --- | --- |
| `mix` | 94001 | 300 | 300dca3b | passed, with 41,678 decisions |
| `treasury:log+kill:gateway,kill:log-leader+pause:gateway` | 94010 | 100 | 300dca3b | **failed** through the new driver. See below. |
| `treasury` | 94011 | 100 | 300dca3b | **failed** through the product: [a jam of stop orders](bugs/a-crowd-of-stops.md) |
| `restarts` | 94002 | 300 | 36409a21 | passed, with 50,335 |
| `payday` | 94003 | 300 | 36409a21 | passed, with 47,140 |
| `treasury:log+kill-thrice:gateway,kill:log-leader+kill:ledger-leader,kill:gateway-all+pause:ledger-leader` | 94012 | 100 | 36409a21 | passed, with 51 files, 139 stopped wages and 215 mirrored decisions. No doubt was ruled on. |
| `office` | 94007 | 200 | 36409a21 | **failed** twice, while the machine's disk stalled. The jam of repeats did not show. |
| `brakes` | 94004 | 200 | 36409a21 | **failed** in its first step, in the same stall |
| `brakes:log+freeze:bank+kill:log-leader,freeze:bank+kill:ledger-leader+pause:gateway,kill:log-all` | 94008 | 150 | 36409a21 | passed, with 11,279 |
| `rivals`, on one shard | 94005 | 100 | 36409a21 | passed, with 10,152 |

**94010** was the new driver's first run. Its bank sent money back 0.5 to 2 s after settling it, so a gateway could read both reports at once. Eight such payments stayed in doubt and were listed for a person,
as the manual says of reports that disagree. The bank now sends back only what reads `paid`. The driver also asked for doubts by a parameter that does not exist, and left a `pay` that awaited a person uncancelled.
The run's one freeze had no fetch wholly inside it, so the judge rightly said that this was not tested.

**94011** had 1,046 violations. The engine's token was refused from the last fault until the engine gave up.

| Violations | Traced to |
| --- | --- |
| 476 payouts that the engine never saw end, 123 of which had no final event | The jam. Of the 123, 83 were listed for a person, 39 were in batches that the engine could not approve, and one lay at the bank's side unfetched after the transport had ended. |
| 342 wages unpaid | The jam, but for 47 that the next row explains |
| 105 transfers in files that were nobody's | The judge. It knew references only from the engine's answers, which never came. It now takes them from the feed too, and the same record then has no such violation. |

Nothing in it was paid twice, left under a stop or a freeze, or given a false outcome. The plan's load is as it was.

**The disk's stall** lasted from about 13:12 to 13:14:45, under other work. The kernel's pressure on I/O read 96%, and leaders in both the log and the ledger handed over for writes that did not finish.

- **94007** had ended its load. Two of its four final lists got no answer in 60 s each. Every other check passed, among them all eight promises of the back office.
- **94004** gave up when a killed log node took over 120 s to be ready. That node opened its state a second after the stall, and 7 s after the clients had stopped. Most of its 654 violations are work that they left unfinished.
  Seven payouts that were never answered were paid as they were sent, which the judge reports as another's slot and as not logged. Four cancellations and two returns had no final answer, and one demand was still queued.
  Nothing was paid twice, and nobody was slashed.

None of these runs had the later fix of the index's wait (873e96f6), nor any change after it.

### The repeat on 94030be8

That commit has the fixes of both jams, and of the rollback that offers of freezes hid. Each row is one run, without `--timed` and with `-XX:TieredStopAtLevel=1`. Two clusters ran side by side, on four cores each, which were often full.
So **they say nothing of speed**. A seed that had failed kept its plan, rate and limits.

| Plan | Seed | Rate | Commit | Result |
| --- | --- | --- | --- | --- |
| `office` | 71006 | 200 | 94030be8 | passed, with 48,297 decisions |
| `treasury` | 94011 | 100 | 94030be8 | **failed** through the product, with 6 violations. The jam of stops was gone. |
| `old-ledgers` | 94101 | 200 | 94030be8 | passed, with 12,768. Nobody has seen this plan fail on the rollback that offers of freezes hid, so it is no proof of that fix. |
| `brakes` | 94004 | 200 | 94030be8 | passed, with 34,758. This is the seed that had failed in the disk's stall. |
| `freezes` | 94102 | 200 | 94030be8 | passed, with 48,998 |
| `treasury` | 94011 | 100 | c51a464b | passed, with 21,457, after [the fix of that fault](bugs/mirror-calls-a-free-slot-paid.md), and by the stricter judge |
| `mix` | 94103 | 300 | c51a464b | passed, with 48,649 |

**Why `treasury` failed.** The old system listed 153 returns, and two were never recorded. Those payouts read `paid` in answers and in the feed for the six minutes that remained, so their wages were not reissued.
A gateway of the running cluster gave both slots as `unclaimed` and spendable: the ledger had released what the log called paid. No node was down at that moment.

| Time | One of the two read |
| --- | --- |
| 13:56:24 | `at_bank` |
| 13:56:26 | `in_doubt` |
| 13:56:29 | `not_sent` |
| 13:56:32 | `paid`, and the old system then listed its return |
| 13:56:58 | `paid` in the feed, in the same millisecond as the other |

The steps between were found by reading:

1. A mirror's look-up answers for the id, and not for the attempt. So one gateway can hear `paid` of an attempt that its own starved gateway gives back unsent. At a real bank those two words exclude each other.
2. The release reaches the ledger first, which then ignores the execution. The gateway answers the log `executed` all the same.
3. `LateFacts` waits 20 reviews for the ledger's fact, and presents a payout again only if it is in doubt. It then books `paid`, though the ledger says `not_sent`.
4. `NewsToLedger` drops the return of a payment that the ledger has as not sent.

No money moved. Every other check passed, and the stricter judge found nothing more in the same record.

`MirrorRaceTest` forces the first two steps on simulated time, and failed on 94030be8. Since c51a464b, a gateway that hears `paid` of another's attempt at a mirror reads the ledger before it answers, and claims the slot anew if it is free.
A real bank is not treated so, since a new claim there could pay twice.
The race had hit two payouts in a run, and the record does not show whether it arose in the run that passed. So that test is the proof of the fix, and the run is not.

### After the last fix, on 5a16cf74

The checker chose these plans, and an author of the code started them. Each had six cores, and passed. `restarts` and `rivals` were last run on 36409a21.

| Plan | Seed | Rate | Decisions |
| --- | --- | --- | --- |
| `mix` | 95001 | 300 | 43,406 |
| `old-ledgers` | 95002 | 200 | 20,631 |
| stops, files and a mirror, through kills | 95003 | 100 | 6,469 |
| limits, batches and freezes, through kills | 95006 | 150 | 9,324 |
