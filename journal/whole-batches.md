# The payment path: paced, whole batches

**Problem.** At 6,000 single payouts a second, five replicas keep 9 to 10 cores busy. A prototype with the same syncs, TLS and cryptography, and no failure paths, needs 1.2. Profiles gave two causes.
Nothing limits the rounds, and each costs about 2 ms of processor time however little it carries. And the unit of work is one payment: a signed batch is scattered, turned into text and back, and claimed
in pieces. [The earlier rebuild](payment-path.md) changed the queues and kept both, so it gained little.

This entry is the design, written before the code, and then its [results](#results). Each part's own entry has its trials.

## Four rules

1. **The log sets the beat.** Its instant rounds are at least one gap apart: 5 ms with one lane, and more with more lanes, so that the deployment's rounds do not multiply. A round that follows a quiet gap leaves at
   once, and so does a full one. Later stages act at once on what a round brings, since a second wait would add time and save nothing. They have a floor of their own only to merge several lanes' rounds.
2. **Only a caller's wait may start a round.** Settlements, commit notices and facts ride on the next round, and start one of their own only after some tens of milliseconds without any.
3. **A batch is one buffer, with one result byte for each payment.** It crosses each thread and each socket once.
4. **The plain path only says yes.** It pays what is new, granted and executed, and gives everything else to the careful code, with all that it knows, such as an attempt that may stand. It has no rule of
   its own: it calls `Screening`, `ClaimConditions`, `LedgerRule`, `PayerRule` and `RollbackGuard`, for a batch or a bank where their answer cannot differ within one.

## A batch's way

| Step | Where | What happens |
| --- | --- | --- |
| 1 | the log's front loops | A busy loop reads its sockets once a beat. It parses, screens and encrypts each decision into rows, and checks their ids and fetches their counts together. |
| 2 | the replica | One command holds the round's rows. Each replica reads it in place. Slots and ordinals are still given on applying, since giving them sooner needs a new rule for leaders. |
| 3 | the leader | It signs once, and posts one frame to one gateway. Receipt text is made only for a caller who wants it. |
| 4 | the gateway | It rebuilds the root, checks one signature, judges the window and the audit once, and each bank once. |
| 5 | each shard | One claim names the run of slots, and carries earlier settlements. Its answer is a bitmap of grants, given once a quorum and a witness have it. |
| 6 | the banks | Each transfer is its own request, since that is what providers take. |
| 7 | back | The gateway writes result bytes once a beat, and the log writes each connection's answers once a beat. |
| 8 | later | The settlements become facts in the ledger, and the lane's book follows them. |

## The frame

It is one HTTP/2 request for each signed batch, on a route that only the log's token may call. Gateways have no peer port, and a request for each batch lets a lost one be found, and sent elsewhere, alone.

- It has the signed header, the priority, and a bitmap of the slots to pay. Each of those has its body and key, without what the gateway derives anyway. Each other slot has only its leaf's hash.
- So a batch may mix payouts with decisions that the engine will present, with those that wait for a `ref`, and later with those that wait for an approval or a limit. The gateway cannot pay those.
- Where gateways serve different banks, each gets the same batch with its own bitmap.
- The answer is a stream of short records: a slot's index and result, the attempt where it is not yet recorded, and a mark once every transfer has left for its bank. An unusual result carries its whole reply.
- A lane keeps to one near gateway, and uses others once that one is slow to take frames. Spreading rounds evenly would keep every gateway waking for its banks' answers.
- A frame that gets no answer is in doubt as a whole. The same bytes go to another gateway, less the slots that have ended.

## The claim

A claim for a run has the signed header, a bitmap, and each slot's leaf, bank and attempt. The ledger applies `LedgerRule.claim` to each slot, so [the argument](../spend/README.md) does not change. It keeps the run's
bytes once, with enough hashes to rebuild any claimed receipt's public part, until a watch has checked the run against the seal. So no evidence is lost. A lone receipt is a run of one.

## Outcomes

The ledger is their one owner. It appends numbered facts, and one fact covers a run's settled slots. One pure function in `spend` derives an outcome from a slot's facts. The lane follows each shard by one cursor, so it
can be late and cannot disagree. The sender tells the book nothing about a plain payment.

**Answering before recording,** at a bank with keys, is only for the log's frames. The gateway keeps the settlement until the ledger has it. The log keeps the attempt until the book shows the fact, and if that is slow
it has another gateway record it. If both die, the slot is still held under the same key. That is the same state as when a gateway dies just before its bank answers: "not found" frees nothing, and a look-up or a
resend under that key ends it. So no new state has to be made safe.

## Bulk and overload

- A request has *left the door* once its transfers have left for their banks, or it is parked or answered. Only then do its bytes go back into the HTTP/2 window. So a slow bank costs a caller no window, and an overloaded lane reads no more.
- Bulk in flight is counted from the door to the same point. While cash-outs are about, its allowance shrinks when their measured wait rises, and grows when it does not. Every queue on the way serves cash-outs first.

## Budget

These add up to the goals: 2.5 cores at 6,000 single payouts a second with five replicas, and 60 µs a payment in lists with three.

| | Cores, singly | µs, in lists | Cores, idle |
| --- | --- | --- | --- |
| the log's leader | 0.6 | 18 | 0.03 |
| its followers | 0.45 | 12 | 0.06 |
| gateways | 0.45 | 12 | 0.03 |
| the ledger | 0.4 | 4 | 0.06 |
| watches | 0.25 | 10 | 0.04 |
| the board | 0.25 | | 0.18 |
| slack | 0.1 | 4 | |

## Left as it is

- **MicroRaft.** Replacing it gains no speed, and would change elections in the same release as the path.
- **The witness follows the quorum.** Overlapping them gained nothing measurable in the prototype, and needs a new rule for rollbacks.
- **No loop waits for a sync that may be slow.** Syncing on the loop saved 7% in a trial, but then a slow disk stops heartbeats, which [has cost the bond](slow-is-not-dead.md).

## Results

**One goal of eleven is met.** Single payouts take under half the cores, and did not stall. Lists are no cheaper than before, and at banks with fences they were slower in the one pair of runs.

The method is `scripts/path-figures`. Release 0.2.1 is 1ba0dbf7. Cells with three runs are of bf693f1b, in turn with the release. Cells with one are of e727c264, since time ran short. Banks have keys unless a row says otherwise.

| One machine, 32 cores | Goal | 1ba0dbf7 | Rebuilt | |
| --- | --- | --- | --- | --- |
| Servers' cores at 6,000 singly, five replicas, slow banks | 2.5 | 10.9, 10.5 | 4.6, 5.2, 4.7 | missed |
| Added p99 then, ms | 20 | 11,846, 4,952 | 32, 38, 39 | missed |
| Servers' µs a payment in lists, less the board | 60 | 332, 190; fences 169 | 209, 224, 191; fences 181 | missed |
| Most in lists, thousands a second | 300 | 44, 66; fences 116 | 87, 82, 92; fences 85 | missed |
| Most singly at an added p99 under 100 ms | 100,000 | not measured (about 20,000) | 40,000 at 91 ms; 70,000 took 154 ms | missed |
| Idle cores | 0.4 | 2.8, 1.9 | 1.0, 1.3, 1.1 | missed |
| Cash-outs' p99 beside lists, against alone | 2 times, with lists at half their best | not measured (14 times) | 3.0 times, with lists at 38% | missed |
| `tallyway payout FILE`, a second | half of the best in lists | not measured (26,000) | 64,000, which is 66% of 97,100 | met, in one run |
| Offered three times what it carries | 90% of its best under 250 ms, the same leader, and as usual 2 s later | not measured (waits of seconds, or collapse) | 80% cold, and 108% warm; no leader lost | missed when cold |
| Cores with 4 lanes and shards against 1 | 1.2 times | not measured (1.5 times) | 2.3 times: 8.7 against 3.8 | missed |
| Three sites 30 ms apart | two rounds; p99 under 90 ms | not measured (three rounds) | not measured | not known |

Figures in brackets were taken before the work began, and not in turn with these.

- **The host was not always quiet.** The 32 cores together waited 829, 49 and 13 s for it in the release's three runs, and 6, 49 and 11 s in the rebuilt path's, each of 206 to 240 s. In the single runs they waited 4 to 11 s.
  So the release's first figures say little. Its second run passed a limit of 240 s, and left none.
- **The release stalled in both runs,** for 13.6 s and 5.3 s. Before the work began, its p99 was 14 to 31 ms, which is lower than the rebuilt path's.
- **The gain in lists with keys is probably the sandbox bank's.** The release's bank cost 49 µs a payment, with one thread 86% busy, and today's costs 22. With fences both cost 6 to 7.
- **The rebuilt path's run with fences had a wait of 2.3 s,** whose cause is not known. It paid 112,000 a second in the 8 s in which costs were sampled, and 85,000 over the whole run.
- **Overload.** The floods paid 50,600 and 68,100 `pay` decisions a second within 250 ms, against 63,000 at an offered 70,000. That was the highest steady rate tried, so the true best may be higher, and the shares lower.
  The next run's p99 was 28 and 23 ms, but it needed a new generator, so recovery within 2 s was not measured.

### Step by step

Servers' cores on 32 cores, at 6,000 a second singly, with five replicas and slow banks with keys. Each row has the changes above it.

| Build | Cores | Idle | |
| --- | --- | --- | --- |
| before the rebuild, 0d774029 | 12.7, 12.4, 11.8 | | two runs stalled, for 7.8 s and 4.1 s |
| the log's [pacing](paced-rounds.md), and [the Netty server](http-on-netty.md) | 10.7, 9.6, 9.6 | | the unpaced ledger rose to 2,700 rounds a second |
| frames, facts, the counts' log and objects | 8.3 | 2.0 | one run on a noisy host, under ZGC |
| G1 for the log | 6.95 | 1.6 | one run on a noisy host |
| the ledger paced, 5894df8b | 4.9 | 1.13 | |

Two changes have no figure of their own: a board node puts off settling for stances with no news, and the sandbox bank takes a new key with no look-up.
A longer gap between idle board blocks, 480 ms for 250, was considered and not tried. It takes slack from the stall limit of 1.2 s, and slows every start.

### Where the remaining time goes

Each figure is µs for a payment, summed over a role's nodes: the median of the three runs. Only the dearest threads are listed, and a blank was not among them.

| Role | Thread | Singly, five replicas | In lists, three replicas |
| --- | --- | --- | --- |
| **log** | all | **326** | **109** |
| | `main-loop` | 98 | 11 |
| | `log-front` | 55 | 18 |
| | `log-work` | | 15 |
| | `log-seal` | 25 | 8 |
| | `log-forward` | 23 | |
| | `log-fetch` | 16 | 10 |
| | packing | 13 | 7 |
| | `log-archive` | 9 | 8 |
| **ledger** | all | **134** | **19** |
| | `main-loop` | 107 | 9 |
| **gateways** | all | **94** | **40** |
| **watches** | all | **90** | **41** |
| | the witness and its syncs | 25 | |
| | `audit` | | 10 |
| | `seal` | 11 | 5 |
| **board** | all | **135** | **13** |
| | `main-loop` | 52 | 6 |
| the sandbox bank | all | 134 | 22 |
| the generator | all | 113 | 23 |
| within all of those | the JIT compilers | 90 | 15 |

- **Singly,** the pacing holds: the log and the ledger each commit about 205 rounds a second, against the release's 836 and 2,043. But each group's main loops still spend about 3 ms on a round, and the compilers take half a core after a minute's warm-up.
  Against the budget, the log uses 2.0 cores for 1.05, the ledger 0.8 for 0.4, the board 0.8 for 0.25, the gateways 0.6 for 0.45, and the watches 0.55 for 0.25.
- **In lists,** 24 of the 32 cores are busy, and no thread is over 48%, or 60% with fences. With fences, the log's front loops fell from 33 to 15 µs, but `log-work` and `log-fetch` take 25, and the log as a whole stayed at 92 to 93.
  The watches rose from 24 to 43.
- **Idle,** the board takes 0.43 cores, the log 0.37 and the ledger 0.19.
- **With four lanes and shards,** the log goes from 221 to 628 µs a payment, and the ledger from 90 to 308.

## After the second pass

[Holds and followers](plain-payouts.md#holds-followers-and-single-receipts) got cheaper ways, and [wake-ups](cost-of-waking.md) were cut. Callers, limits and freezes joined the path meanwhile. **No further goal is met.** These are of 79f2aa4a, without the index.

| Goal | Reached | Where the rest goes | Designs tried |
| --- | --- | --- | --- |
| 2.5 cores at 6,000 singly | 5.5, 4.9, 4.8; less the compilers 4.5, 4.0, 3.9 | Log 2.0, ledger 0.9, board 0.8, gateways 0.7, watches 0.5. Ten replicas each wake and sync 200 times a second. | Followers that apply by ticks; followers that are fed by ticks |
| Added p99 of 20 ms | 34, 33, 32 | G1's pauses of 20 to 25 ms, on a median of 13 | ZGC; young spaces of 1 to 2 GB |
| 60 µs in lists | 167, 152, 150 with fences. 1ba0dbf7 in turn: 251, 179, 182. | Log 75, watches 34, gateways 28, ledger 16. The archive and counts, kept five times over, took about 80 before this pass. | Whole batches; holds in lots |
| 300,000 a second in lists | 101,000, 111,000, 112,000. 1ba0dbf7: 87,000, 110,000, 118,000. | The machine: 24 of 32 cores are busy. | The same, and 2.5 times as many payouts in flight, which only doubled the median wait |
| 100,000 singly under 100 ms | 40,000 at 71 ms; 70,000 at 126 | Not traced | Netty alone; reading on the beat |
| 0.4 idle cores | 1.2, in one run | Board 0.54, log 0.30, ledger 0.18 | Fewer heartbeats; shared timers |
| Cash-outs' p99 twice as long, with lists at half | 2.1 times, with lists at 55%, in one run | Probably the collector | A fixed limit; [one that follows the wait](bulk-by-waits.md) |
| 1.2 times the cores with 4 lanes | 7.6 cores, or twice the earlier 3.8 | 18 more processes each compile, tick and follow the board. | A longer gap; reading on the beat, and settlements that wait longer |
| Three sites: two rounds, p99 under 90 ms | Two rounds. p50 73 and p99 92 ms; with slow banks 77 and 100. One run of d1c41f70, through a delaying proxy. | Probably the collector | Answering before recording |

- **The warm-up was 30 s singly, not 60,** so the compilers took 0.9 cores, not 0.5. In lists it was 10 s, and costs are from the last 3 s, in which this build paid 115,000 to 128,000 a second and the release 86,000 to 113,000.
- **The release was not run singly in turn.** The command gave its `up` an option that it lacks. Overload and files were not run again.
- **The fall in lists with fences, from 116,000 to 85,000, did not recur.** The two are now level.
- **Nor did the wait of 2.3 s, and its cause is still not known.** In nine runs flat out, the longest was 0.9 s. The log makes plain payouts wait once its writers are 196,608 decisions behind, which a stall of under 2 s in the disk or a seal would bring about.
  That is a guess, so the log now says when it happens. It did not in the last three runs.
