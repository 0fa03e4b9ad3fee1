# A shadow run

## The problem

A platform could not try Tallyway beside its old system. With `/v1/decisions` a statement said `not_sent` for wages that were paid, and replaying one to `/v1/payouts` paid it.
Cancelling old ids to keep them from being paid again made a look-up say that a new id was safe. A small server behind `http_keys` that reported the old system's outcomes worked,
but when that bank's address was changed to a live one, a waiting shadow payout was paid for real.

## What makes a bank a mirror

| Option | Why, or why not |
| --- | --- |
| A `shadow` flag on decisions | A new format on the payment path, and one more case wherever decisions meet. |
| A setting at the gateway | That is the fault above. |
| The name alone | `mirror-x` was always a valid name. A deployment that has one would have its real bank stopped, and its history relabelled. |
| A new kind of amendment | It needs a board level, and does not cover a founding. |
| **A mark before the bank's key check** | Chosen. That text is already signed with the bank, at the founding or in its amendment, and a retired bank can come back only with the same. |

The commands set the mark for a new bank named `mirror-…`. A gateway holds its settings against the mark where it reads the key, and with no key it can open no receipt.
A node of an earlier release finds that no key fits such a check, so it pays that bank nothing either.

## The adapter

It is a `Provider` under the rules for banks with keys, since asking twice is as harmless as resending a key. So the polling, the list of returns and their faults are the ones that are already tested.

- **The gateway compares, not the old system.** The answer gives the old amount, currency and account. A service that only echoed "paid" for an id would hide the differences that the run is for.
- **A claim has only a reference, and the old system knows only ids.** A gateway remembers what it sent. After a restart, or for another's claim, it reads the sealed decision from the log,
  at most 100 a second, since those nodes serve live payments. Pauses between questions double to a minute, where the sweep alone would ask every second.
- **Any failure is a rejection.** A code such as `AM04` makes a real bank's payments wait. Here it is history, so it becomes `OLD_SYSTEM`, with the code in the bank's words.
- **Returns are listed by reference.** Finding a slot by id would need a search of the log for each item at each start of each gateway, with no way to tell "not mirrored" from "not yet".

`differences` takes the old system's whole table and not its look-ups, since only that shows what the old system paid and Tallyway never heard of, or what both paid.

A statement's saved totals are checked field by field by both verifiers, so they stay as they were, and only what people read is split.

## Figures

One run each, on four busy cores that also ran the cluster and a compiler, where any command took about 1.5 s to start. The mirror was the Python example.

| Rows | `import` | `differences` |
| --- | --- | --- |
| 10 | 2.7 s | |
| 20,000 | 16 s | 3.3 s |

## Checked independently

On two lanes, no shadow payout reached the sandbox bank with the mirror listed twice, with a live adapter put in while the gateway ran, or with that adapter and the gateway's amendments removed. Its party's trust file already had the mark, and an older one was not tried.
An imported id got `id_conflict` at a live bank, also after both lanes were restored from before its import. A paid one could not be replaced, and a hold gave no more than it had. `differences` listed each planted one.

An old id is not kept if its row is refused, as for a mistyped IBAN, and a call that spells it in other capitals is a new payment. The refusal of ids such as `007` advises renaming them, which would defeat an import. The manual now says what to do in each case.
