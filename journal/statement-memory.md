# `reconcile` remembers each bank's statements

**Problem.** A payment that its bank books a day late was `missing`. [The bug's entry](bugs/late-booking-called-missing.md) showed that no rule on one
statement can be right. For the same reason a repeat on the next day was only `other_period`, parts of a return were never added up, and a statement that was left out went unnoticed.

| Option (reasoned) | Why not |
| --- | --- |
| Count bookings in the ledger | It is a replicated write for each line, and a false statement could not be taken back. |
| Have the user join the statements into one file | That was the advice. It is a note, and its file grows without end. |
| Remember only the payments that are still open | It finds no repeat, and a statement that is read again would open them all anew. |

**Chosen.** A RocksDB for each bank, beside its profile, holds each payment's bookings, each statement's days and balances, the payments that are still open, and
the payees' tags. It holds no account. It is derived, so the cure for damage or a false statement is to delete it and read them again.

## When two lines are one booking

A booking has no id that is the same in its camt.054, its camt.053 and its CSV. Two lines are therefore one if they move the same money for the same payment on
the same day, or if the remembered day lies within the statement in hand. Each line pairs with one at most, so two on one statement stay two. That can count too few: two
equal parts of one day, on two notifications, are one until the day's statement lists both. Too few records less than came back, which a person sees. Too many would pay twice.

The first idea was to let memory excuse every payment that it had seen. But then, after a whole statement, the same one with three rows cut
out would exit 0. Memory now excuses nothing on the days that the statement in hand covers. Lines with no date are not remembered at all.

## When days are covered

Banks send nothing for a weekend, so days between two statements count if the balances join. A balance of zero joins nothing unless the statements are numbered,
since an account that is swept each night always has it. A table with no balances cannot show a quiet day, so `--from` and `--to` may add four at each end. Taking
them as given was rejected: `--to 2030-01-01`, meant as "all of it", would have covered years for good.

A payment is missing after three weekdays, which reach over Easter. The ledger has no time of execution, so they count from the seal, or from the last statement
during which the payment was in doubt.

## Crashes and two runs

The store keeps a prefix of its writes. Each payment's bookings are true by themselves, and the days go last, so no day is covered without its bookings. Nothing
is recorded in the ledger before that is durable. A file lock, which the system frees when a process dies, makes runs for one bank take turns.

## What it costs, and what is left

A daily run usually exits with 3, since the day's last payments are awaited.

A payment may reach its bank only after the statement of its seal's day was read, as when the bank is down overnight. At first no later run looked for it, and that was taken for a limit. It is not:
a payment that is neither remembered nor open, though its day was covered, must have come late. So each run also scans the hand-overs of the 14 days before its period. Scanning all of history would make each
run longer than the last, so a payment that is later still, and that the bank loses, was at first found only by a run whose period includes its seal. [The ledger's facts](what-a-statement-proves.md) now lead to it. The scan's cost on a large history was not measured. A table that was exported at noon counts as covering that day. A repeat on a day whose statement is never read shows only as a `gap`.

The case `check-provider-exports` reads two exports of one day that each hold half of its payments, and overlooks the other half only as `missing`. They are now `awaited`, so it fails as written.
Its own payments are read as before, which `ReconciliationTest` covers.
