# One gate for stops

## The problem

Release 0.5.0 compared [stops](stops.md) in five places, each by its own rule, and two ways to a gateway had no comparison. Nine scripts showed a stopped worker being paid, or a stop that stopped nobody.
The first design had rejected a check in the dispatcher as a cost for each send. That was the mistake: the dispatcher is the only sender, so it is the only place that no new way can miss.

## The rule

Once a stop is confirmed, nothing that it covers reaches a bank or shows its first whole receipt, but for what its answer names.

| Part | Does |
| --- | --- |
| `Gate` | Judges each try in the dispatcher, and each answer with a receipt. An open payout remembers which stops it has passed, so a try costs one comparison of numbers. |
| `StopSweep` | Searches the book for what had passed already. It bars each in the book, parks it at the ledger, takes it out of an unfetched file, and lists it once it is known to be unsent. |
| The book's `heldBack` bit | Keeps the cause, since the stop or the leader may be gone before the ledger answers. |

A new row is still marked as it is logged, which spares it the ledger. That uses the same `Stops.cover`.

## Choices

The rejected options were weighed, and not built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where is a stop enforced? | In the log, with parking for what is in flight | At the ledger, like a freeze. That would catch whole receipts too, but the ledger sees no worker or account, and must not. |
| How are earlier payouts found? | By decrypting the cleared, unfinished ones, once for each new stop and each new leader | The archive's index of accounts has no workers, and only one spelling. The operator's index may be absent or behind. A fingerprint for each open row is a new stored field that every payout would pay for. |
| Which of them? | All, in the order of their slots | Only those in hand or at a bank. The book lags, so a row that it has in a backlog may be in a file. |
| What if the ledger is out of reach? | The order succeeds, and names those payouts as `unknown` | 503 until the ledger is back. A thief's worker could then not be confirmed as stopped during any outage, though all new payouts are held. |
| A repeat of a decision that had its whole receipt | The same bytes, and the stop's answer names it | Withholding it. That breaks the promise of the same receipt, and keeps nothing back. |
| A payout that may have shown its whole receipt | Withheld | Recording each showing. That is a write for each look-up, and the engine of `/v1/payouts` needs no private part. |
| A repeat of the order | The same stop, written again with a later version | Another stop. A slow search needs repeats, and each would have left one more to lift. Writing it again answers the first design's objection, that an earlier lift could land late. |

## Cost

With no stop standing, a payout pays one test of a flag as it is opened, and one comparison for each try. With one standing, its worker is reduced to its bare form twice, and a look-up of an unfinished payout decrypts it.
An order now waits for the search, which runs on one of the threads for queries. These figures are from a machine with eight times more work than cores.

| Where | Unfinished rows | The search's processor time | The order's answer |
| --- | --- | --- | --- |
| the log's test rig, five orders once warm | 40,000 | 0.19 to 0.28 s | |
| real processes on four cores, four orders | 100,000 | 2.4 to 2.9 s | after 4.5 to 6.4 s |
| the same | 300,000 | not measured | 503 for each of four orders in a row |

So beside a payday's backlog, an order gets 503 until its search ends, which takes minutes for millions of rows. Meanwhile the gate already holds all that the log would send, and only a file that is fetched can take the wage out.
A stop that comes during a search waits for the next. Searching on several threads, or keeping a fingerprint of each row in the leader's memory, was not tried.

## What remains

A whole receipt that left before the stop can be paid by whoever holds it. The answer names it, so that it can be cancelled.
