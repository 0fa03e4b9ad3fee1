# `reconcile` named a double debit once, and exited 0 the next day

**Found by.** Independent testing of files, and then a stricter property test.

**How it showed.** A repeat, a wrong amount, an unrecorded return, a stray debit or a gap was named only by runs whose statement showed it. A return that a quiet statement proved, by filling a gap, was not recorded.

**Cause.** Only the payments in the file in hand were judged.

**Fix.** The memory lists the payments that have more than one plain debit, and keeps the lines that have no payment. `StandingFindings` judges them anew in each run, with the gaps.
A person ends a finding with `--close`, which holds only for the bookings that were shown then.

The property test then found four faults of order. A notification was paired with the first booking that it fitted, and not the nearest, which made a false repeat. Half a day's camt took back a table's debit.
A payee's credit passed as funding if its debit was read later. A first version of the fix let a statement drop a notification's line that was booked the next day.

By reading, a killed second reading lost some of a statement's stray lines, and `--record` wrote after it had freed the lock. Both are mended.
A return with a code about the payee is now recorded beside a late debit in one file, as it already was from two.

**Cost.** One new option. A debit that is no payout, such as rent, keeps the exit code at 1 until its day is closed. Each run asks the ledger and the log about each listed payment. The memory has four new kinds of record.

**Test.** `InventedBankTest` and `StoriesTest.aFindingStaysUntilAStatementEndsIt` fail without the fix. The first also cuts runs short after any write, and compares mixed files in any order with two whole statements.
On real processes, killed runs and then three at once left the right findings and one return.
