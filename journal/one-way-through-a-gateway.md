# One way through a gateway, and the log's own link

**Problem.** The log reached the gateways through the engine's client library, which retried by itself. A frame handled only success: anything else left it as single receipts in JSON, and took a second path through the gateway.
So a fault moved the load onto dearer and colder code. A cold cluster with no fault logged 88,000 payouts and presented 148,000 again, because a gateway that was silent for 0.35 s lost all that it had. With 300 gateways the work spread over all of them, and the cluster paid 52 a second.

## What was built

| Change | Why | Gain by itself |
| --- | --- | --- |
| **Frames with pruned proofs, several to a request** | A backlog has a row or two in each batch, and a frame carried a hash for each of the other 255. | A lone row of a full batch needs 8 hashes: 264 bytes for 8,415. |
| **Answers by runs of rows** | A row that was not executed took a JSON object with its reference. | A whole frame of one answer is one record. |
| **A bank's room in each answer** | A row for a full bank was sent, refused, written to the book and read back. | Not measured apart from the dispatcher that uses it. |
| **One `Payment` for every row** | `BatchOrder` and `PlainRun` were a second copy of the steps that send money. A row of a frame now makes its path only if something needs it, and its siblings' verdict is reused within a turn. | Four classes fewer. A row that is presented again runs warm code. |
| **`RivalWatch`** | A row whose claim another gateway held was claimed again through Raft every 10 to 150 ms, and asked its bank four times. | For a frame whose first attempt is at its bank for 2.5 s more: one claim and no enquiry. With the old timers the same test makes 49 calls. |
| **`GatewayLink`** | It never retries, and moves work [only on evidence](../gateway/paying.md#which-gateway-the-log-uses). | A frozen gateway costs 1.2 to 1.3 s in the simulator, from 2.3, together with the dispatcher. At full size the target load no longer collapses, together with [the ledger's door](a-door-at-the-ledger.md) and the log's new path. |
| **Bulk results gather for 25 ms** | With slow banks each row ended alone, and its part carried every bank's room. Those parts were 22% of a gateway's time in a profile, and the rooms half of that. | The bulk loops went from 136 and 138 µs a payment to 128 and 131, in turn, with the quick compiler only and 2,500 a second offered. That is less than the profile promised. |

The design had `ClaimRun` carry each row through its grant and its bank, with `Payer` for what fails. That is still two paths. [An earlier entry](batches-at-the-gateway.md#wrong-guesses) had found that objects for each payment are a sixth of the cost in lists,
so `Payer` now takes every row, and `ClaimRun` only packs what leaves together.

## Wrong guesses

- **That a gateway with no measured distance could count as near.** Of 300, nearly all are unmeasured for half a minute, so the work would have walked through them. Only the first few count so now.
- **That lateness should make distant gateways near.** A slow ledger makes all near ones late. One distant gateway is now tried, which is enough to show whose fault it is.
- **That reporting room is free.** The gateway worked it out for each bank in each part of each answer, and the log over 300 gateways for each row, which was 31% of its dispatcher's loop. Both now keep it for a turn.

## Not built

| Option | Why not |
| --- | --- |
| Telling the log "spent" by slot, before any proof | It would spare a proof for a row that is presented again after its seal. But a second receipt for a paid slot would then be called paid, and leave no evidence. |
| Answering at once that a rival has the claim | The dispatcher would poll through a gateway for what the gateway can wait for itself. |
| Going past 14 gateways for a bank whose rate they have used up | It was needed until [the rate was lent](lending-a-banks-rate.md): against paced fakes and a limit of 600 a second, one lane paid 516 cash-outs or 580 bulk rows a second through 6 gateways, and 28 or 21 through 300. But no room and `overloaded` are also what a slow bank causes, and `overloaded` what a gateway with too much in hand says, so the work would spread for slowness again. The answer must first say that the rate is the cause, or the shares must follow the work. |
| The log's questions in binary | They are asked in lots of 2,000, and showed in no profile. |

## The cost of a payment

**The goal of 10 µs a payment in lists is not met, and no quiet machine was free to time it.** These are profiles of a cluster on four cores of a crowded machine, with the optimising compiler, at 3,000 to 7,000 a second.
At that rate what is paid once a round weighs several times what it does at 55,000. The gateways took 47 µs a payment with banks that take lists, and 61 with banks that take one request for each transfer.

| Share of a gateway's time, with one request a transfer | % | Floor |
| --- | --- | --- |
| The request to the bank, and its answer | 31 | Netty's HTTP/2 codec. The prototype pays this too. |
| Reading the frame, opening each body, and checking that its worker can read it | 16 | 22 blocks of SHA-256 and one AES key schedule, or about 3 µs |
| Signatures, once for each frame and each proof | 4 | It shrinks with fuller frames. |
| The log's probes of its health | 3 | Idle gateways are now probed half as often. |
| Judging, claiming and settling | 7 | |
| Sockets, wake-ups and the rest | 39 | Mostly once a round. |

No one step stands out, here or in a gateway's profile at full size. The next gains are a request whose headers are encoded once, and leaving out the lists of one that `Outbound` makes for a bank with keys. Each is a few percent.
The ledger's dear work was elsewhere, and is [gone](a-door-at-the-ledger.md#what-was-built). Applying a claim and its settlement takes about 2 µs on each replica.
