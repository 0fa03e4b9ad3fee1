# Limits, and batches that need approval

**Problem.** Tried as a platform would use it, the log paid EUR 90 trillion without a question, and nobody could check a payday before it left. A payday has up to 120 million rows.

Both features rest on one state: logged, and not cleared. The lane's machine decides it. Such a decision is sealed like any other, and no answer has its whole receipt.

## Options

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who judges a limit | The machine, from an amount that each row has in its command | The leader's memory: a new leader would spend the hour again. Sums for each command: only the machine knows which rows are repeats. |
| What the journal keeps | Sums, as each window closes. A lane catches up by whole windows. | Each amount: it would lie unencrypted beside its account's tag for ever. |
| The hour's clock | Board time, from the open window | The lane's calendar: one wrong clock can move it, and a jump looks like an idle hour. |
| Shares | Equal and fixed | Leases from lane 0: they would let one large payout through, but lane 0's outage would stop every lane. |
| When a batch meets the limits | As each row is released | As it is logged: a batch that nobody approves would use up the cash-outs' hour, and one logged over five hours could leave in one. |
| Where batches live | Open ones in the machine, ended ones in the book | All in the machine: its saved state would grow for ever. |
| A currency with no limit | The command and the ceremony hold it for a person, by a line `*`. The API takes its list as given. | Always unlimited: an engine that gets the currency wrong passes every limit. |
| Resuming one's own payout | Allowed, with `approve` | Refusing it: a deployment with only the operator's token could then resume nothing. An engine's token should lack that scope. |

None of the rejected options was built.

**Shares when lanes are added.** With n lanes, a lane counts each amount n times and compares that with the whole limit. So the true sum is at most the mean of the lanes' counts. An added lane waits until every earlier one counts n + 1 times, and starts from the largest of their counts for each minute, which cannot lower the mean. Starting it at zero would overspend, and giving it nothing for an hour would send its every payout to a person.

**Approval.** Any node closes the batch in lane 0, then in the others, compares, and commits in lane 0, which accepts only if it has not reopened since. The other lanes ask lane 0 twice a second, so the node may die at any step. A paused lane seals nothing, and a restore could lose its closing or cancellation unseen. It therefore makes [a bar](refusals.md) of no ids, which the board and a watch record.

## Cost

All figures are from three cores of a heavily loaded machine. Nothing was timed on a quiet one, so 35,000 a second for a batch is not shown.

A loop that encodes, decodes and judges 7.7 million amounts, over uneven banks, took this processor time in three runs. The leader's budget for a payment is 18,000 ns.

| Row | ns | Of that budget |
| --- | --- | --- |
| With no limits | 69 to 86 | 0.5% |
| Under both limits | 107 to 136 | 0.8% |
| In a batch | 90 to 118 | 0.7% |

In a profile of three log nodes under limits, this code had 47 of 15,393 samples. That cluster was overloaded, which flatters the share. A command grows by about 7 bytes a row.

Files of 60,000 rows went in turn as plain payouts and as an approved batch. The three log nodes together took 361, 413 and 502 µs a row for the first, and 465, 516 and 418 for the second. That includes their idle work, and the difference is within the noise. The largest batch paid on real processes had 600,000 rows.

`BatchBenchmark` times the book alone, on RocksDB with a heap of 128 MB. The small run is mostly class loading.

| Step | 1,024 rows | 120 million rows |
| --- | --- | --- |
| Log every row | 0.2 s | 18 s |
| Open the book | 3 ms | 2 ms |
| Show | 1.5 ms | 0.1 ms |
| List what needs a person | 16 ms | 46 ms |
| Approve | 20 ms | 5 ms |
| Release every row | 0.1 s | 28 s |

## Wrong guesses

- **That an old slot in hand is the last leader's.** A batch's slots are all old, so after a change of leader the backlog sent them too. A fifth of the gateways' answers were `already_spent`. The time now counts as well.
- **That a time for each released row is cheap.** Decoding those took 5% of the leader's samples. A page now shares one.
- **That age can count from the approval.** A batch that took over six hours would have gone to a person. It now ages only while it stands still.
- **That a cancelled batch with nothing unsent is done.** A doubt can prove unsent later.
- Three more were [bugs](bugs/held-payouts-told-wrongly.md).

## What it costs elsewhere

- Under limits or in a batch, [amounts lie unencrypted](bugs/amounts-unencrypted-on-the-logs-disks.md) on the log's disks.
- Every repeat on `/v1/decisions` reads the book.
- The client accepts a public part alone for any unsent payout, and cannot match that to its decision.
- A rollback of the ledger bars an open batch's slots like all others, and each then needs a ruling.
