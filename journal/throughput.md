# Throughput: where a payment's CPU goes

On 32 cores, with one lane and one shard, `bench --rate max` gave about 23,000 payments a second
singly and 90,000 to 115,000 in lists of 100. The aims were 40,000 and 600,000. The first three rounds took
about a fifth off the CPU of a listed payment. The fourth reached the aim for single ones. **The aim for lists
was not reached**: the fifth round gained a tenth, and the three after it gained nothing that stood clear of the noise.

## Method

The 32-core machine was not free, so the first three rounds are from separate 8-core virtual machines (AMD
EPYC), with 3 replicas, syncs, TLS between peers, both watches, and polling off. Unless said otherwise
all 19 nodes and the generator share one machine and saturate it. The measure is each process's CPU
time over 13 s, divided by the rate, after 55 s of load. Profiles are from async-profiler.

These machines are noisy. The same build did 6,900 and 11,100 single payments a second on two of them,
and the optimising compiler still took a tenth of the CPU after a minute. So builds ran alternately on
one machine, in both orders, and only differences within a machine mean anything.

## The first profile is flat

Lists of 100, at 44,900 a second, in microseconds of CPU a payment:

| 3 logs | 3 gateways | 3 ledgers | 2 watches | generator | board | bank | all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 64.5 | 31.5 | 21.1 | 19.9 | 17.0 | 13.0 | 3.9 | 171 |

No method had over 7%. The largest were the counts seal (6%, as five nodes each do it), inserting
ids (3%), and the ledger's apply (2.5%). A single payment cost 600 to 1,070 microseconds, mostly in
socket writes, wake-ups and signature checks.

Allocation was as flat. On the log, `Hash` objects were 18% of it, mostly the seal's, and `Encoder`
buffers and their copies 24%. On a gateway, setting up AES-GCM was 11% and base64 10%.

## Round 1: work that was done several times

- A changed tile of the counts tree was hashed whole, 31 nodes. It now keeps the root of each four
  hashes, so one change costs 10, for a quarter more memory (8 MB when full).
- Each gateway loop and each checking thread verified a batch's signature for itself. One table now
  serves the process.
- A hold came back every 400 ms, then every 150, and was checked in full each time. It was told when
  its vouch was due.
- The ledger called RocksDB for every bundle, and the log used a batched look-up for one id.
- `Encoder` copied a buffer that was exactly full.

| Load | Machine, order | Before: rate, CPU | After: rate, CPU |
| --- | --- | --- | --- |
| lists | A, before first | 26,400, 289 | 32,000, 240 |
| lists | B, after first | 29,300, 263 | 33,700, 230 |
| singly | C, before first | 8,990, 753 | 6,860, 863 |
| singly | D, after first | 7,120, 904 | 11,080, 603 |

Lists gained 13 to 17%. For single payments the first run won on both machines, so nothing is shown.
The changes were not measured apart. Three of the single runs and all four list runs had some payments
turned away and retried (3 to 1,578), and none had a wrong answer.

**The forecast was a mistake.** It brought a second's holds back within about 100 ms, and that became
the largest part of the p99 of other payments. A hold in an open window now waits a fixed time, which
saves the same checks and spreads the returns.

## Round 2: the ledger's pages, and two things that did not help

Encoding pages and flushing them was about a third of the ledger. Pages were written whenever 32 had
changed, and returning holds and checks change each one again, so a page of whole claims was written
several times. The limit is now 256, which lengthens the rare write.

| Machine, order | Before: rate, ledgers' CPU, all | After: rate, ledgers' CPU, all |
| --- | --- | --- |
| C, before first | 34,000, 28.6, 227 | 37,800, 24.6, 204 |
| D, after first | 32,500, 34.2, 239 | 35,500, 20.6, 217 |
| A, before first | 30,200, 33.1, 256 | 29,600, 30.0, 254 |
| B, after first | 37,600, 27.1, 206 | 43,100, 18.3, 178 |

The ledgers' CPU fell by 9 to 40%, and the total by 1 to 14%, some of which must be noise. Seven of
these saturated runs had retries (up to 3,997), whose reasons were not recorded. None had a wrong answer.

- Half of the generator's samples were system calls under allocation, taken to be ZGC growing its
  heap. With `SoftMaxHeapSize=1g` they were gone, but its share of all CPU was 9.4%, against 8.4 to
  9.5% without, and 9.1% on the parallel collector. The growth is probably over by then. Not kept.
- Sorting ids before they go to RocksDB, alone on a busy machine: 2.8 microseconds an id as it is, 2.5
  sorted in lots of 512, 2.4 in lots of 4,096 and 1.9 in lots of 16,384. That is under 1% of a payment.
  Not kept.

## Round 3: five machines, to find the first thread that fills

Log, ledger and board on three machines, gateways and bank on one, watches and clients on one, all
over TLS. At 110,000 a second the busiest threads were:

| Thread | Busy | Would be full at |
| --- | --- | --- |
| each gateway's only loop for long lists | 66 to 69% | 165,000 |
| the leader's two workers (more on more cores) | 60% | 185,000 |
| each log's id writer | 56 to 60% | 190,000 |
| the log's main loop, a watch's audit | 30 to 33% | 330,000 |

A gateway had one such loop for each 8 processors, fewer than on 4, where its two
front loops take the lists. It now has at least four.

One old and one new gateway then took all the load in turn, for 10 s: 71,300 a second with four
loops, 46,900 with one, and 69,500 with four. The old one had had less time to warm up. The
change does nothing on 32 cores, which had four already.

With three gateways, and 9 million decisions already in the log, this cluster did 78,700 a second in
lists (p99 290 ms) and 18,650 singly (p99 50 ms), for 20 s each. No run here lasted five minutes.

## Nine million workers

`decide FILE | pay -` on those five machines, from a cold cluster, with 9,000,000 accounts:

| Run | Seconds | Outcome | Peak memory of `decide`, `pay` |
| --- | --- | --- | --- |
| default heap | 99.6 | all executed | 7.6, 2.6 GiB |
| heap capped at 2 GiB, four list loops | 118.7 | 72 reported as already spent, the rest executed | 1.0, 2.2 GiB |

The cap is kept. Whether it or the machines' noise cost the 19 s was not found out. A payment is
reported as already spent when its first answer was in doubt.

## Round 4: on the large machine

Runs of 10 to 15 s, on 20 to 26 of its cores. Two things that round 2 had dismissed turned out to matter.

| Found | Change | Result |
| --- | --- | --- |
| The generator stalled in system calls while ZGC grew its heap, and held the cluster back | a heap that is touched at the start, with a soft limit | lists from 48,000 to 114,000 a second, on 20 cores |
| Inserting random ids was 18% of the log | [ids gather in memory](id-index.md#gathering) | the id writer is 3.5% of a leader and 10% of a follower |
| The ledger wrote, flushed and compacted receipts that were checked a second later | [they wait in memory](ledger-pages.md#receipts-wait-in-memory) | not measured apart |
| The log's two front loops were the busiest threads for single payments | four on 32 cores | 56,000 to 69,000 a second, on 26 cores, one run each |

With all of these, lists ran at 178,000 and 160,000 a second on 26 cores, for about 125 microseconds a payment: logs 36,
gateways 32, the generator 19, ledgers 15, watches 13, the bank 6 and the board 3. Shenandoah (149,000) and G1 with a
large young generation (163,000) changed nothing.

## Rounds 5 to 8

Each round was a profile of every node, a fix, and three runs of each build in turn on a 32-core machine that ran nothing
else: lists of 100 at the highest rate, for 60 s after 40 s of warm-up. No payment was refused or wrong.

| Round | The profile showed | Change | Before, thousands a second | After | Medians |
| --- | --- | --- | --- | --- | --- |
| 5 | cache misses in the counts 5%, receipts as JSON text 4%, `Encoder` and `Decoder` 3% | a batch's counts are fetched ahead; receipts are written as bytes; only a string with an escape or a wide character is searched for half a surrogate pair; plain arrays replace `ByteBuffer`; huge pages for a watch | 106, 116, 112 | 120, 125, 123 | **+10%** |
| 6 | id look-ups 8% after 25 million ids; the generator's collector 3% | filter pieces of 16 KiB, not 4; a 3 GB heap for the generator | 108, 121, 119 | 98, 122, 116 | -2% |
| 7 | reaching a bucket, and collecting a million of them, about 11% | [512 buckets to an array](../experiments/counts-pages) | 76, 120, 118 | 81, 124, 121 | +2% |
| 8 | sending small requests to banks 5%; compacting ids up to 5% | one request in flight to each bank, not four; tiered compaction | 114, 127, 99 | 127, 123, 123 | +8% |

- **Short profiles hid the id index.** A look-up was 3% of all CPU in the first minute and 8% in the fourth, with 5% more for
  compaction. Round 6's runs end at 12 million ids, before it matters much, so it stays on the strength of this test of the
  store alone, at 15 to 30 million ids:

  | Filter pieces | A look-up, all filters cached | With under half cached |
  | --- | --- | --- |
  | 4 KiB | 5.9 microseconds | 6.9 |
  | **16 KiB** | 4.1 | 7.3 |
  | 32 KiB | 3.6 | 9.3 |

  RocksDB's clock cache changed little (3.4 and 9.9 at 32 KiB). A smaller first level gave 2.7 and doubled the compaction.
- **Round 7 moved the cost.** The counts and their collection went from 11.7% of the profile to 10.5: what the log's collector
  saved, the watch's spent on the pages that a growing map keeps replacing. Not kept.
- **Round 8 is unproven, and the first thing to try again.** Its runs all lie within the range of the old build's, and its p99 was
  lower in two of three. It is not kept: one request in flight must apply to lists alone, or a distant bank would slow every single
  payment, and tiered compaction needs room for a second copy of the index.
- **Polling is not in the way.** It is 5 to 10% of the samples at the highest rate, but with it off the rate was 115,000 and
  119,000 against 118,000 and 112,000, on 20 cores.
- All nodes and the generator allocate about 87 KB for a payment. The largest share, setting up AES, is 6%.

## What would close the gap (reasoned)

Twice PostgreSQL's rate on 32 cores leaves about 80 microseconds a payment, and a payment takes 125 to 170, by the host's state.
SHA-256 is 9% of that, the id index 7 to 16%, the counts 11%, and nothing else over 5%. Five nodes each keep the counts map and
write every entry, three index every id, and the generator checks every receipt again. More lanes lift the single threads but
not that sum. It takes fewer copies of the work on one machine, which is to say more machines, or a binary protocol with one
proof for a whole list in place of a receipt for each payment.
