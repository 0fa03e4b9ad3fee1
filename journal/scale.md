# Meeting a billion leaves, a flood and 300 gateways on one disk

**Problem.** Three failures were expected to show only at full size. The figures are in
[sizing.md](../docs/sizing.md); this is how the runs were made, and what broke.

## Building the history

Through a running cluster, a billion decisions would take 310 GB for each of five copies, and the
disk had 50 GB to spare. So one archive is built offline and hard-linked into every node, and most leaves keep only a hash.

- **No replication log is forged.** The board's blocks are stored under index 0, and the log's marker
  says that nothing is applied. Each group then founds itself as usual, on a state that is not empty.
  The other way, a replication log whose base matches the state, was not built.
- **Each window has its own 9,400 subjects.** The archive takes 3.1 million such leaves a second, and
  0.4 million with subjects at random. With encryption and the board beside it, the whole made 1.7 million.
- **Ids are written in key order,** so RocksDB moves its files and never rewrites them: 300 million took
  under three minutes. The price is a tidier index than traffic leaves, so compaction at that size is untested.
- **Receipts are signed afterwards.** A sampled leaf's first eight path hashes are its path in an aligned
  batch of 256. So the flood signs real, full-size receipts without the neighbours' entries. Batches of one
  would have made each demand 256 bytes smaller, and the flood easier.

## What broke

The billion leaves and both floods broke nothing. 300 gateways did, within about a minute of the first race.

**The sandbox bank ran out of file descriptors at 20,000, and then of heap.** Reading the gateway gave two
causes. Each one swept the ledger every second and asked the bank about every overdue claim. Claims are
overdue when the bank is slow, so a slow bank got each question 300 times, and slowed further. And 300
gateways with 12 requests out to each of 14 banks may open 50,400 connections to the one process that plays them all.

| Option | |
| --- | --- |
| The ledger hands each doubt to one sweeper | Exact, and indifferent to dead gateways. It needs leases in the ledger. Not built. |
| **Gateways sweep ten times a second between them** | No new state. If only one of 300 is alive, or serves a bank, a doubt that nobody presents again waits up to 30 s. |
| **Gateways share 9,600 connections to a node** | 32 each at 300. In the sandbox, three slow banks at once could then delay the others. |

Both bold changes went in together, so which mattered more is not known. The same race then ran to ten
million presentations, with the bank at under 5,900 descriptors when sampled.

## What was missed at first

**The headline run.** The first attempt ran for about six minutes, until the shared disk ran low and it was
stopped with no figures. The second lasted four, with a p99 of 23.5 s against 211 ms for the empty cluster.
Nothing was wrong or refused, but the goal of 1.25 times is missed by far.

What is known: the backlog was 18 s when the timing and the flood began, and stayed between 14 and 24 s. It
lay before the receipt, while the log's leader used under one core. A preload and a long statement ran on
the same machine during the warm-up. In the empty run, which kept up, the generator's two threads already
waited for a core 35 s for each 19 s that they ran. The same log took 6,000 a second through three gateways
with a p99 of 18 and 24 ms. So a starved generator is the likely cause, but no run isolated it.

**A small gateway costs 2.1 ms of processor time a payment** at 20 payments a second, polling the board included. The
guess was signatures; a profile gave them 4%. It was flat, with three quarters in compiled Java and no entry
over 5%. That fits 300 copies of unoptimised code that each wake to cold caches, and has no local cure.

**Separate machines.** The virtual machines at hand had 32 GB disks, too small for the hash tiles alone.
The race was [later run across machines](separate-machines.md).

**A statement of 1,001 entries takes 1.1 s cold,** over the goal of 1 s. Entries are found by following a
chain, one read after another, and the test's entries lie in 954 windows. They are [now read in parallel](other-features.md).

## The whole hour

The third attempt had the machine nearly to itself, and a generator whose heap no longer grew
([throughput](throughput.md#round-4-on-the-large-machine)). It kept up, which fits the guess of a starved generator.

- **The disk was the limit again.** 33 GB was free beside the preload, and a decision about one of 9 million accounts took
  about 430 bytes in each archive, not the 310 that was planned for. The watches' and the id indexes' new files were put
  in memory from the start. Nine minutes in, the rest was still filling too fast, so a follower was stopped, its new
  archive files were moved too, and it was started again, all within 8 s. No wait in that hour was over 232 ms.
- **The first comparison flattered the result.** The empty cluster's p99 was 65 ms against the hour's 31, but it had run
  for three minutes. The median of each second's worst wait was 48 ms in the hour's first five minutes too, and 25 to 29 in
  every later five. So the empty cluster was run again after five minutes of warm-up, and gave 29 ms.
- **48 payments were told `bank_down`,** one to three on each of 39 gateways. The count was read after 28 minutes and never
  rose again.

## `bank_down` from a healthy bank

The guess was a cold first connection against a short time-out. It was wrong. 100 gateways on 12 shared cores, with
every cause of that answer logged, gave 3, 0 and 2 such answers in three cold starts. No request failed, and no probe was
sent. In the first three seconds of load the new bank took up to 2.3 s to answer, and each refusal came from the rule for a
backed-up bank: four requests out, one of them over 750 ms old. A small gateway's requests hold one transfer each, so the
fifth payment was turned away from an empty queue.

| Option | |
| --- | --- |
| Warm the sandbox bank up | Not built. A real bank stalls for a second too. |
| More requests in flight | Not built. It moves the threshold, and 300 gateways share the bank's descriptors. |
| **Backed up means slow, with a whole request of 1,000 queued** | Less than that leaves with the next request. |

That alone would send the queue of a frozen bank after the requests that time out, and put it in doubt. So a request that
times out keeps its place until a probe has ended, and if that fails the queue is given back unsent. Calling the bank down at
the time-out itself came first, and refused payments to a bank that then answered its probe. The price is that a payment to a
frozen bank waits up to 8 s for its `bank_down`, where the old rule took 750 ms.

With 30 gateways at 600 a second, and the bank stopped three times for 1.5 s, 181 of 18,000 payments were told `bank_down`
before the change, and none after. `scale flood` with 100 gateways then exited 0 after 160,000 payments, though the old rule
would not have fired in that run. A run before it, with the bank called down at the time-out and a load average of 180 on 12
cores, refused 125 as `bank_down` and 280 as `ledger_unreachable`; 875 calls to the bank failed outright. A bank that misses a
5 s request and then a 3 s probe is still called down.

The promise check then found a second cause, once in 484,595 answers. A gateway counted its pauses for a rival's claim and its
own failed attempts against one limit of five. If the rival became overdue just after the fourth pause, the gateway fenced it,
had no tries left, and said `bank_down` without having tried the bank. On the simulated clock, 2 of 21 moments around the end of
the grace showed it. The two now have separate counts.
