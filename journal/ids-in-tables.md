# A table brings only ids that a spreadsheet leaves alone

## The problem

A person runs a table, opens it in a spreadsheet, saves it and runs it again. If the spreadsheet has changed an id, the row is a new payment. Eight bugs
had this cause. Each fix traced one more kind of change back to its original, and each left a guess behind: rounding to 15 digits, reading as a double,
whether neighbouring ids "count up", whether the logged twin has the same worker and amount. Two of those guesses then refused sound files, and one
case stayed open, because a counter with gaps and a rounded counter leave the same table and the same log.

## Options

| Option | Result |
| --- | --- |
| Trace more changes | It cannot end. `1000000000000020` is the rounding of 14 other ids, and may also be an honest one. |
| Record each run with a fingerprint of every row, and refuse a new id whose row was seen | It refuses less. But two honest weeks can have the same row, and the lanes would have to agree on the record. |
| Require a prefix of letters | Simple, and it refuses `10042`, which no spreadsheet harms and many engines use. |
| **Refuse new ids of the forms that a spreadsheet reads as something else** | Chosen. |

A changed id pays twice only if both spellings can be logged. `FragileIds` bars the original and what is made of it, so it does not matter which is run first.
The list is of what spreadsheets parse, and errs towards refusing: two or three short groups of digits count as a date, in whatever order, if one may be a month and only one needs to be a year. At first all did, which refused invoice numbers such as `2027-1042`. The months' names come
from the JDK, for seven languages. In another language the result of a conversion may pass, but its original, such as `1-12`, never does.

The whole table is refused, and not the row. A person who is told of one row mends the column, and a renamed row that was already paid is paid again.
For the same reason the refusal lists the rows that are logged.

## What stayed

The look-up of twins stays, since `010042` may have been logged by an older release, as a JSON line, or with `--exact-ids`. It no longer compares workers or amounts:
those cells go through the same spreadsheet. So `201` is refused beside another worker's `0201`, and that row must be sent as a JSON line.

Tracing rounded ids is gone. No number of 12 digits is logged unasked now, so only a table that is declared exact, and is not, can still be rounded. That is likelier than it seemed, since
whoever has long ids puts `--exact-ids` in a script: on real processes, a re-saved `731504982211457823` was paid again as `731504982211457000`. So even then a table is refused if every long id in it may be rounded.
One that mixes rounded ids with whole ones still passes, since a counter gives the same table.

## Cost

- A program that writes tables with such ids must add `--exact-ids`.
- An id that needs no second look costs what it did. A table with such ids is read once more, and each of them is looked up.
- `Doubles`, `LongNumbers`, `DamagedIds` and the guesses in `ResavedRows`, `Conflicts` and `DecisionTable` went, and about as many lines came for the rule and its messages.

The case `text-id-paid-twice-after-resave` expects a table with the new ids `000100` to `000102` to be paid, which this rule refuses. `TableIdCheckTest` and
`ResavedRowsTest.aRowThatWasLoggedWithItsWrapperIsNotSentWithoutIt` cover its bug.

## Amounts

The same rule of not guessing ended the last guess about amounts. `1.234` in a currency with three decimals was read by how the file wrote its other amounts.
It now needs `--decimal-mark`, like any other.
