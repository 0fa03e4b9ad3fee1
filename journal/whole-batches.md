# The payment path: paced, whole batches

**Problem.** At 6,000 single payouts a second, five replicas keep 9 to 10 cores busy. A prototype with the same syncs, TLS and cryptography, and no failure paths, needs 1.2. Profiles gave two causes.
Nothing limits the rounds, and each costs about 2 ms of processor time however little it carries. And the unit of work is one payment: a signed batch is scattered, turned into text and back, and claimed
in pieces. [The earlier rebuild](payment-path.md) changed the queues and kept both, so it gained little.

This entry is the design, written before the code. Each part's own entry has its trials.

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

A claim for a run has the signed header, a bitmap, and each slot's leaf, bank and attempt. The ledger applies `LedgerRule.claim` to each slot, so [the argument](../docs/at-most-once.md) does not change. It keeps the run's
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
