# A statement gives what is held as an upper bound

**Problem.** A `pay` may name a hold and go to another account, which is the only way to release money once an account has closed. The old account's statement then said "Still held: 60.00 EUR." for ever, which was false.
A statement opens one account's entries, and that payment is not among them.

**Rule.** A statement claims only what its entries prove. They prove the most that is held, so the page and the command say "Still held: 60.00 EUR, less any of it that was paid to another account." A sum of zero is exact.
That is true of every hold of every release, and of saved statements when they are verified again.

## Options

These were weighed by reading.

| Option | For | Against |
| --- | --- | --- |
| A new kind of entry, `moved`, in the old account, which names the payment's leaf | The sum would be exact. | See below. |
| A `recorded` release in the old account | Older verifiers read it. | It says that the worker got the money in that account. Any gateway would pay its receipt until it is recorded, and it would not follow a return. |
| The statement asks the log for the hold's takers | It covers old holds. | It is the operator's word alone, and is missing whenever the log is down. It tells one account's holder about another account. |
| Refuse such a `pay` | The sum would be exact for new holds. | It strands the money of closed accounts, and old holds stay wrong. |
| Say that the sum is a bound | Always true, with no new format. | The worker must look at the other account's statement. Chosen. |

`moved` was the plan, and three things spoke against it.

- **It proves less than it seems to.** The old passbook cannot open the payment that it names. An operator could name any paid leaf, of any amount and to anybody, and the statement would say with its proofs that the hold was paid out. That swaps a false "held" for a false "paid", which a worker is less likely to question.
- **The flat claim would still be unsafe.** No verifier can tell that an entry is missing, as for an old hold that the one pass has not reached or cannot open, or a `pay` that the log did not mirror. So the words would need the bound anyway.
- **It reaches everything that reads a kind:** both verifiers, the saved statement, the feed and its generated clients, the index, limits and batches. A watch of 0.4.0 serves a page that would call such an entry unreadable.

## What a second reading found

The first objection is to one design, and not to all. Each entry has its own key, so `moved` could carry the key of the payment that it names. The verifier would then read that payment's `ref` and amount, and get its outcome from a watch. No "paid" could be forged.
It would show the new account to whoever holds the old passbook, unless the payment committed to its `ref` and amount apart from its account.

The second objection stands: nothing proves that no such entry is missing, so the words need the bound under any design. But with an honest log the number would fall to zero, and today it stays at 60.00 for ever.

## The figure says what the words say

The words gave a bound, but the field `still_held` gave the same number flatly, and a program does not read the words. A `moved` entry would not have made that field true either: it would be wrong for every old hold, for the seconds until the entry is sealed, and whenever the operator left it out.
Two logs, with and without the payment to another account, give the old account the same statement. So any exact figure but zero is a guess.

| Option | Verdict |
| --- | --- |
| Define `still_held` as a bound in the manual | Done first. A definition fixes no wrong result. |
| Rename it | A program that reads it would fail. |
| Give `null`, which already meant "not known", and put the bound in a new field | Chosen: `held_at_most`, in version 5 of the saved statement. `Verdict` has both as well. |

The cost is that a program gets `null` for every open hold until it reads the new field, and that a verifier of 0.4.0 asks for an upgrade. Files of version 4 verify as they are.
The table's column `held` is unchanged. Each cell is what one decision of this account did to a hold, which is true, and the table has no total.

## Tests

`WordsTest`, `OneMomentTest`, and `web/test/holds.test.ts`, which pays a hold to another account on a real cluster.
