# On separate machines

Everything before this ran on loopback, without TLS, on a disk that never lost a write. These runs used
separate virtual machines of 1 to 8 cores. The first found four faults that loopback had hidden, missed two
goals for waits, and failed the 30-minute run. After [further fixes](catching-up.md), the
[last runs](#with-cores-to-spare) met both goals, on larger machines.

**Read the times with care.** The machines' traffic went through tunnels that took up to a core on a busy
node, a round trip was 2 ms at least, and processors differ between machines by up to a factor of two. With
no fault, a single payment at 6,000 a second had a median wait of 20 to 40 ms. Each figure is one run unless
it says otherwise, and builds changed between runs.

| Cluster | Machines |
| --- | --- |
| Parties | From the release archive and the manual's ceremony, a node on each: 7 board (1 core), 5 log (4), 5 ledger, 2 watches, 3 gateways and the bank (2 each). The unit's command ran as its user; systemd itself was not running. |
| Three | 3 machines of 4 cores, each with a log and a ledger replica and 2 or 3 board nodes; 3 more for gateways and watches; the bank |
| Wide | The same with 2 lanes and 2 shards, on 6 machines |

`bench` sent one payment a request unless stated. The promise check's client sends ten.

## What was found

### Board nodes halted at random

A board node died with a `NullPointerException` in `Tips.publish` about once in ten minutes a cluster. The
loop hung "forget this waiter" on a `CompletableFuture` that it also handed to an HTTP thread. A thread that
adds its own stage just as a future completes may run the other stages too, so the set of waiters was changed
off the loop. The single-threaded simulator cannot see this, and the first fault runs passed because their
own restarts brought the dead nodes back. The check caught it once a run ended with three nodes missing.

The loop now forgets a waiter before it completes the future. There is no test for the race. There were
11 halts in about 125 cluster-minutes before, and none in about 45 since.

### Waits of 200 to 700 ms every six seconds, with no fault

Wrong guesses, each measured: the machines stalling (worst 21 ms), syncs (17 ms), collections (under 25 ms),
commits (none over 50 ms), and the generator touching fresh memory (no change with a small, touched heap).

Sampling the log leader's front thread showed it runnable 85% of the time, and accepting 800 connections a
second during each spike. A connection carries one request, and the client dropped spare ones after 4 idle
seconds. So every small stall paid again for hundreds of TLS handshakes, on the loop that was already behind.

| Client | Seconds with a wait over 100 ms, after the first 7 of a run |
| --- | --- |
| spare connections dropped after 4 s | 9 of 28 |
| kept for 60 s, for the deployment's own nodes | 0 of 33 |
| and 6 dials at once, not 32 | 1 of 33; the start's worst wait fell from 1.8 to 0.7 s |

It now dials 8 at once. That rests on one pair of runs.

### A rolling restart refused payments

A stopping node answered 503 until clients noticed. It now gives notice first, and serves on meanwhile. A
gateway that came back cold was also given its full share at once, so a gateway that is behind now loses its
turn. All 22 nodes were restarted in turn, 13 s apart, at 6,000 a second:

| | Refused | Worst wait: board | log leader | ledger leader | a gateway's return |
| --- | --- | --- | --- | --- | --- |
| before | 129 | 0.8 s | 1.4 s | 0.3 s | 4.9 s |
| after | 0 | 0.45 s | 1.5 s | 0.2 s | 1.1 s |

**The goal of 250 ms was missed.** The new log leader must take hundreds of handshakes while it compiles its
HTTP and TLS code, which its warm-up does not reach. That is reasoned from the profile above. Two things
might close it, and only the second was [built later](catching-up.md#cold-code): merging queued payments into one request until the connections exist,
and a warm-up over real sockets.

### A watch's memory grew to its limit

After 30 minutes a watch held 3.0 GB for 120 MB of live data. The parallel collector lets promoted garbage
fill the heap first. The watch now uses G1. It held 480 MB after 8 minutes, when the old heap alone had
reached 1 GB. Its rate of catching up under G1 was not measured.

Smaller: `tallyway prepare` failed on a 2-core machine, by deleting files that a store was still opening,
and on another because its scratch ports lay in the range for outgoing connections.

## Keys and moves

On Parties, at 6,000 a second and before the fixes above, the signing key was rotated, and the leading log
replica and the leading ledger replica were each replaced by a new machine. Of 900,000 payments none was
wrong or unfinished, and nobody was slashed. 53 found no node at first, for a reason that was not traced, and
the log's hand-over cost 2.5 s. It was [repeated later](#keys-and-moves-again).

## Power loss and partitions

A power loss drops every unsynced write. The power came back after 3 s. The promise check passed both runs,
of 2.6 million decisions each, with no conviction.

| Worst wait, s | Three (3 replicas) | Parties (5 replicas) |
| --- | --- | --- |
| one machine with replicas | 1.4 (of 3) | 0.6 (log leader), 0.4 (ledger leader) |
| a gateway; the bank | 2.2; 13.5 | |
| a whole group | 33 (all three at once) | 21 (log), 10 (ledger), 0.1 (board) |
| everything | 64, on top of the last one's backlog | 19 |

Three also had three splits with a gateway on the small side, and four one-way cuts. They fell into that
backlog, so their waits say nothing.

## One machine lost

On Three, from cold, 12 trials of each, taking the machines in turn. Most hit a leader. Kills and freezes ran
twice, the second time with the board's fix and two front loops in the log. Both runs failed the check's
limit on waits. The first also ended with three halted board nodes. No other promise was broken.

| Worst wait of each trial, s | Median | Worst | Goal |
| --- | --- | --- | --- |
| replicas' machine frozen for 3 s | 0.56, **10.7** | **12.9, 18.3** | 1 |
| replicas' machine killed | 0.79, 0.65 | **1.08, 3.07** | 1 |
| gateway's machine frozen | 2.1, 2.1 | 2.3, 2.3 | 5 |
| gateway's machine killed | 2.2, 2.2 | 2.3, 2.5 | 5 |
| replicas' machine cut off for 4 s (`bench --batch 10`; 8 hit a leader) | 0.43 | 0.72 | 1 |

The cuts' run had 656 payments delayed by `stale_status` or `awaiting_audit`, and none wrong.

**The goal of 1 s was missed.** The election is not the cost: in the first run the successor led after 0.4 s.
In both runs the first freeze of a log leader started a backlog, with `overloaded`, that lasted through the
next 3 and 7 trials. The later freezes cost 0.35 to 0.85 s. The likely cause, not confirmed, is a successor that
is still compiling on four shared cores, while the check's client sends every late decision a second time.
The Java client, which does not, saw no backlog in the cuts. The gateway's figures do not separate payments
that were on that gateway from the others.

## Thirty minutes of random faults

On Wide, at 6,000 a second: 70 faults, one machine at a time, of power loss, kills, freezes, cuts and one-way
cuts. **It failed.** The build had the board's crash, and nothing restarted a node that halted. After 12 minutes
three had halted, a power loss took a fourth, and the board stood still for 15 minutes, until all seven were
started again. That is the safe restart working as designed. 186 demands got no answer in time, and payments
waited up to 892 s. Of 9.4 million decisions none was paid twice or wrongly, every one ended, and nobody was
slashed. Two more board nodes halted later, and were started by hand before the histories were collected.

| Least heap in each 5 minutes, MiB | | | | | |
| --- | --- | --- | --- | --- | --- |
| board | 18 | 22 | 23 | 23 | 23 |
| ledger | 18 | 20 | 23 | 28 | 27 |
| gateway | 55 | 63 | 66 | 68 | 68 |
| log | 68 | 95 | 111 | 130 | 135 |
| watch | 67 | 988 | 1,811 | 2,158 | 2,160 |

With the load stalled for half of it, this does not show that memory is flat. The full run is still owed.
Two shorter ones ran after the fixes, with new seeds:

| | Wide, d2c320b | Three, 207dba6 |
| --- | --- | --- |
| Length; faults; decisions | 490 s; 21; 2.9 million | 290 s; 11; 1.7 million |
| Promises broken; convictions; halts | none | none |
| Limits on waits | **passed**: kill 0.47, freeze 0.56, cut 0.67, gateway cut 2.2 s | **failed**: a freeze 1.18 s, and a cut 12 s |
| Other waits | power loss 1.6 s, one-way cut 1.4 s, the cold start 5.0 s | 32 s, when two of the three machines lost power 13 s apart and then the bank; the cut followed that |
| Watch's least heap | 182 to 194 MiB after the first 80 s | 105 to 128 MiB |

A lane on Wide carries half of what it does on Three, and there no change of leader left a backlog.

The check's plans `mix`, `mix-five`, `mix-wide` and `pauses` (3,000 a second), and `lost-disks`, `restarts`, `cuts`
and `outside` (2,000), each passed once on one 8-core machine, which they saturated.

## Deadlines

- An ignored demand was convicted 601 s after it was filed, and `verify` accepted the conviction.
- At 2,000 a second on Parties, all board nodes were killed for 60 s; then their clocks were moved 3 hours,
  some each way, for 60 s; then they got 200 ms of delay and 20 disk operations a second for 60 s. Nobody
  was slashed, and every payment was made once. Payments waited up to 68 s, not at all, and 0.7 s.

## The baseline

Commit fa6155a, with the whole cluster and the generator on one 8-core machine, from cold.

| | |
| --- | --- |
| 6,000 a second for 300 s | none wrong, but **106 refused** (`bank_down`); p50 14 ms, p99 6,566 ms |
| Seals; writes; audit | never under 26.5 s to spare; at most 6 in a second; at most 1.9 s behind |
| Resident memory at the end | 9.4 GiB |
| After a minute's silence, 6,000 a second | none refused; p99 1,296 ms |
| 4 board nodes stopped | `no_window` and no receipt after 14 s; issuing 5 s after their restart |
| Highest rate | 7,100 a second singly. In requests of 100 the 8 GiB disk filled, and `disk_low` ended the run. |

## Scaling out

Each lane, with its shard, got three 4-core machines and one for a gateway (`loops` 3). The board, each
watch and the bank (`loops` 5) had one machine throughout. `bench --rate max --batch 100` ran for 25 s after
20 s of warm-up, with 64 requests out for each lane. That is too short to be a sustained rate, and the p99
is over 250 ms. Nothing was wrong.

| Lanes and shards | Generators | Payments a second | Times one | p99, ms | Refused |
| --- | --- | --- | --- | --- | --- |
| 1 | 1 | 33,300 | | 380 | 0 |
| 4 | 4 | 110,200 | 3.3 | 370 | 0 |
| 8 | 4 | 180,500 | 5.4 | 590 | 473, `bank_down` |
| 8 | 8 | 170,700 | 5.1 | 460 | 0 |

Four generators were saturated at 8 lanes, but twice as many gained nothing. The one sandbox bank's machine
was 80% busy, and a request of 100 splits into eight of about 12. Which of these is the limit was not found.

## Three sites, 30 ms apart

One replica of each group in each site, and the engine, gateways and bank in the first. Two runs of 45 s
each, at 6,000 a second, with nothing refused.

| Leaders | Round trips | p50, ms | p99, ms |
| --- | --- | --- | --- |
| in the engine's site | 2 | 112, 114 | 160, 163 |
| in another site | 4 | 165, 171 | 212, 214 |

The medians are about 50 ms over the round trips alone, which was not looked into. Nothing keeps a leader near the engine. Restarting a distant one moves it.

## With cores to spare

These runs came after [catching-up](catching-up.md). Machines with a log replica had 8 cores, as did the client's. Those
with only a ledger replica, a gateway or the bank had 4. A round trip took 1 to 2 ms, and `bench`'s median wait was 7 to
8 ms. Each run began on a new cluster, with 20 to 30 s of load before the first fault. The earlier, smaller machines were
not tried again, so the fixes and the cores share the credit.

A machine's faults came from a timetable on that machine: SIGKILL to its nodes and a start after 2 s, SIGSTOP for 3 s, or
nftables dropping its nodes' packets for 4 s. They were 8 to 14 s apart.

### One machine lost, again

On Three, with 10 trials for each figure. A trial on the replicas took whichever machine led the log, or in three of ten
the ledger. The check passed all four of its runs, with `--timed`. `bench` had nothing wrong or refused.

| Median and worst wait, s | The check, 16b9b84 | The check, 2838b1d | `bench`, d2f8e5b |
| --- | --- | --- | --- |
| replicas' machine killed | 0.11, 0.57 | 0.11, 0.12 | 0.10, 0.16 |
| frozen | 0.54, 0.55 | 0.54, 0.55 | 0.44, 0.65 |
| cut off | 0.54, 0.55 | 0.46, 0.55 | 0.45, 0.50 |
| gateway's machine killed | 0.06, 0.14 | 0.08, 0.14 | |
| frozen | 0.29, 0.30 | 0.29, 0.40 | |
| cut off | 0.30, 0.40 | 0.30, 0.30 | |
| in flight on it, killed | 0.06, 2.30 | 0.06, 2.31 | |
| frozen | 0.29, 2.04 | 0.29, 2.08 | |
| cut off | 0.29, 2.28 | 0.29, 2.05 | |

### Planned restarts

On Three, under the check: every node but the bank in turn, and then 10 more restarts of leaders and gateways. No run
refused anything. **The second failed**, on one wait.

| Median and worst wait, s | Trials | 16b9b84 | 2838b1d | With a [longer warm-up](catching-up.md#a-gateways-return-again) |
| --- | --- | --- | --- | --- |
| log leader | 5 | 0.07, 0.08 | 0.06, 0.08 | 0.06, 0.07 |
| ledger leader | 4 | 0.06, 0.09 | 0.05, 0.05 | 0.05, 0.07 |
| gateway | 6 | 0.05, 0.07 | 0.14, **0.28** | 0.07, 0.09 |
| any other, worst | 13 | 0.06 | 0.08 | 0.08 |

The first run had other machines than the last two.

### Keys and moves, again

On Parties, under `bench`, with 2,202,000 payments a run: a key rotation, then the leading log replica and the leading
ledger replica each replaced by a new machine, then every node but the bank restarted in turn, and both leaders once more.
Nodes ran as root, without systemd. In every run nothing was wrong or unfinished, and nobody was slashed. 100 receipts
that were kept from before the rotation were then paid, proved, and issued again unchanged.

| Build | Refused | Worst wait in ms: rotation | moves | restarts |
| --- | --- | --- | --- | --- |
| 16b9b84 | **5** | 29 | 72 | 83 |
| the same, with a client that logged its routing | **10** | 61 | 90 | 93 |
| d2f8e5b, with [the fix](catching-up.md#a-hand-over-that-sent-clients-to-a-removed-node) | 0 | 53 | 113 | 140 |
| 2838b1d | 0 | 55 | 82 | 87 |

### 300 gateways

One race at 16b9b84 met its goals: [sizing.md](sizes-before-objects.md#300-gateways) has it. The gateways' machines cut by a
timetable of the race's seed, in both directions.

### Three sites, again

As [before](#three-sites-30-ms-apart), with 15 s of warm-up and nothing refused. The medians are now 4 to 7 ms over the round trips.

| Leaders | p50, ms | p99 at 16b9b84, ms | p99 at 2838b1d, ms |
| --- | --- | --- | --- |
| in the engine's site | 66 to 67 | 82, 78 | 74, 72 |
| in other sites | 123 to 124 | 145, 146 | 138, 136 |
