# `reconcile` says no more than the statements prove

## The problem

Three answers of `reconcile` rested on something that it had not seen. Each was known from reading, and two stood in the manual as limits.

| Answer | What it assumed |
| --- | --- |
| Exit 0, with a payment that the bank had lost | No payment reaches its bank over 14 days after its seal. One that waits for a person does. |
| Exit 0 on a file's bare sum, and `--settle` ended its doubts | The bank got the file as it was written. A sum fits just as well after its accounts were changed. |
| `--record` took a return beside a debit of the seal's own day | That debit was the first try. A bank can debit, return and try again in one day. |

The second was worse than its limit said. The sum was split into the transfers that were decided, each with the decided account, so `--settle` took those for the bank's own word on whom it had paid. A test demanded that.

## A payment that comes late

| Option | Why not |
| --- | --- |
| Look back further | It moves the limit, and each day costs a scan in every run. |
| Keep every payout that is not yet executed in the memory | The ledger has no record of a payout that was never presented, so `reconcile` would have to read the log's book too. |
| Check each executed slot in the ledger's facts | A fact names no bank. So each of 14 banks' runs would ask about every other bank's payments, one page a slot. |
| **Follow the facts by cursor, and scan again each covered day that has a new one** | Chosen. A late payment costs one day's scan, by the code that already did that. |

The plan was to drop the 14 days. They stay, because a doubt has no fact, and that scan names one that began late. They no longer bound what is found once it is executed.

The cursor is read before the scans, and kept only by a run that can remember an open payment. Otherwise a camt.054, which covers no day, would use the news up.
Writing the test showed a second hole: a late payment that a person ruled executed after a rollback has no bank, and was looked for at no distance at all.

On real processes with two lanes, payments that were executed 20 and 21 statement days after their seal became `awaited` and then `missing`, also across a restart.

A new memory reads all facts once, since the list has no cursor for "now". That is one page for each 1,024 facts. It was not timed on an old ledger.

## A bare sum

The sum is now a `batch` like any other, unless the profile accepts sums. Keeping `whole_file` and only raising its exit code was weighed. The payments would still have counted as booked and as grounds for `--settle`, and the next day's run would have exited 0.

The price falls on a bank that sends no camt.054: every run exits 3 until a person sets `--accept-sums true`.

## A second try

The exception for the seal's day is deleted. A debit that is not surely before the return stops `--record`, unless the statements since the seal are unbroken.
Demanding unbroken statements for every return would add nothing. A reason such as a closed account stops a second try as well, and any other reason already needs them.

## Tests

`StatementMemoryTest.soIsOneThatIsExecutedWeeksLaterOrByARuling` and `aFilesSumProvesNoAccountUntilItsDetailsAreRead`, and the camt.054 in `DoubtfulLinesTest.aDebitOnTheReturnsDayMayBeASecondTry`.
