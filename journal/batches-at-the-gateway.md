# Whole batches at the gateway and the ledger

**Problem.** A gateway cost 206 µs a payment singly and 30 to 49 in lists, and the ledger 180 and 17 to 26. The [budget](whole-batches.md#budget) gives the gateways 75 and 12, and the ledger 67 and 4. **It is not met.**

## How it was measured

A whole cluster could not be measured on the four busy cores at hand: started cold, it paid 255 of 1,500 a second. So a harness ran one gateway loop behind its real HTTP/2 server, with a caller, 14 uneven banks with keys
over HTTP/2, and one real ledger machine, each on its own thread. It has no TLS, Raft, witness or holds, and leaves out the collector. Every payment was answered and reached a bank once, by the counts.
Figures are the range of three spans of 4 s in one run, on a busy machine.

| | Gateway's loop, µs | Allocated, KB | One ledger machine, µs |
| --- | --- | --- | --- |
| 6,000 a second in batches of 30, slow banks: each receipt by itself | 69 to 76 | 12.4 | 16 to 18 |
| whole batches, answered before recording | 54 to 59 | 10.5 | 4.5 to 6.1 |
| and the banks' answers read on the beat | 45 to 48 | 10.5 | 5.6 to 7.0 |
| flat out in batches of 100: each receipt by itself | 19 to 21 | 11.1 | 1.2 to 1.4 |
| whole batches | 16 to 19 | 9.4 | 1.2 to 1.3 |
| the same, without the cheaper requests below | 16 to 18 | 10.4 | 1.1 to 1.2 |

## What was built

| Change | Why | Gain by itself |
| --- | --- | --- |
| **`BatchOrder` and `PlainRun`** | One payment is judged in full, and vouches for its siblings' signature, window and audit. The others pass only the checks on their decision and bank, which are the same methods. What is not granted and executed becomes a `Payment` at the step that it has reached. | A quarter singly, with the next two. About 3 µs in lists. |
| **A plain form of `Bundle`** | The packed receipts already give each slot and leaf, so a claim adds only a bank's number and an attempt: 9 bytes in place of about 56. The command and the rules are the same. | None shown in processor time. |
| **Answering before recording** | Only for the log's batches, and not where keys are too brief to be sent again. [The earlier objection](idempotency-keys.md#wrong-turns) was that no caller comes back, and the log does. | One quorum round less to wait for. It is most of the ledger's gain above. |
| **Reading banks on the beat** | Slow banks answer one by one, and each answer woke the loop. | 9 µs singly. An answer waits 2.5 ms on average. |
| **`Riders`** | With whole batches alone, five replicas on 32 cores made 582 rounds a second beside the log's 211, in one run. Holds, settlements and checks each started their own. They now wait up to 8 ms for a claim, unless the shard is quiet. | Not measured on a cluster. |
| **One `BoardFollower` for a process** | Each of up to six loops verified every status and vouch. | Not measured alone. An idle gateway then took 0.004 cores. |
| **One sweep for all banks with keys** | Each had every shard walk all its held claims once a second. | 3 calls a second in place of 42, by count. |
| **Cheaper requests** | No lock at a bank without a rate limit, no hash of the rail's name, and no copies of the headers. | 1 KB. No time on one loop; the locks matter only to several. |

## Wrong guesses

- **That the objects for each payment were the cost.** In lists they were a sixth of it. Of what is left, about 55% is the request to the bank and its answer, of which encoding headers is 12. Opening and checking the body is about 20%.
  A plain payment still has its `Decision` and `Transfer`, since that is what adapters take.
- **That the ledger needed flat pages.** Its machine takes 1.2 µs a payment with an object for each claim, so they were left. Its cost is rounds.
- **That every call but the log's instant claims could ride.** A test of waits at a slow bank then failed by 3 ms. Any claim without a proof now starts a round, so an engine that makes two calls is paced only by the log.

## Not built

| Option | Why not |
| --- | --- |
| A new command for runs | It would be a second way to grant. |
| Hurrying only one witness | A trial gained 1%, and a grant would wait 80 ms whenever that one stalled. |
| A ledger that takes "executed" for an attempt under either of its numbers | Replicas replaying an old release's entries would disagree. The gateway sends both for a claim over a second old. |
| A second queue for bulk at the ledger | Riding has bulk wait for cash-outs, and both share each sync anyway. |

## What is left

- **Holds and claw-backs are a tenth of the benchmark, and each takes the careful path at least twice,** with a proof and a signature check at whichever gateway gets it. The harness has none, and lists on 32 cores cost the gateways 39 µs against its 17.
  That they explain the gap is a guess. The log could send the frame again once the window is vouched for, and one proof would then serve a run.
- **The sandbox's banks share an HTTP/2 connection.** `http_keys` and Stripe use one connection for each request, so they are not read on the beat, and cost more.
- **An idle shard's cost is mostly Raft's ticks and heartbeats.** Its witnesses also call 12 times a second each, which older watches expect. Four shards were not measured.
