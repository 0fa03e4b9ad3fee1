# A table passed though its column of balances showed a missing debit

## Found by

Independent testing of payout files, bank statements and pasted lines.

## How it showed

`reconcile` exited 0 with 500.00 left out of an account that was funded for just its payday, of tables in KWD and JPY, and where balances were headed `running_balance` or written `4874.50 CR`.

## Cause

Balances that end where they began form a ring, which is still one piece when a row is taken out. In the other cases the figures were not read, and the check was skipped.

## Fix

Rows that follow on in the order of the file, but for one fall, are `unreadable`, unless their dates go backwards there. `TableFigures` reads amounts and balances with the currency and the decimal mark, and knows more headings.

## Cost

A whole statement that lists a later top-up above the same day's debits has the same form, and is refused unless it states an opening or closing balance.

## Test

`ReconciliationTest.aTablesOwnFiguresShowADebitThatItLacks`, `daysMayStandNewestFirstAndTheirRowsOldestFirst`
