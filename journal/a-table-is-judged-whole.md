# A table is judged whole before any id is used up

## The problem

Rows were judged singly, though some mistakes are the whole file's. An id is used up for ever, so the right file could not mend a misread row. Each of these showed on real processes:

| The table | What happened |
| --- | --- |
| ended inside its last cell, as while it is being copied | 1,310.25 USD went to `…/555000` in place of `…/5550003333`, with exit 0. |
| had `125.50` and `1200.00` under `amount_minor` | The first was refused, which proved the column wrong. The second was still paid as 12.00. |
| had `NULL` in each empty `ref` | Every row was logged, and waited for a decision of that name. |

The path was also opened again for each pass, so one file could be checked and another paid.

## The rule

The first pass asks of each row whether it casts doubt on the file (`TableDoubts`). A doubt issues nothing, and its message names the line, the value and the way on.

### The end

| Option | Result |
| --- | --- |
| Demand a last line break | It refuses sound files from spreadsheets that write none, even where the last cell cannot be longer. |
| Hold back only the last row | A cut file lacks its later rows too, and the run would read as nearly done. |
| Take the row if a count and a total agree | This was the first design. But both agree with a cut account, which was the very case that lost money. |
| **Refuse, unless the last cell cannot be longer** | Chosen. The way on is a line break, or `--whole`. |

A cell cannot be longer if it is quoted, or is a whole IBAN, kind or currency. An empty one was first thought safe too. But a cut just after the separator drops a `ref` or `replaces`, and with it the check against paying twice. Only those two and `payee_bank` counted as doubtful at first.
Then a cut before `payee_name` paid its row with no name and exit 0, and the right file could not mend it. So every empty last cell is now doubtful.

### The unit

Under `amount_minor`, a fraction, two decimal places or a currency refuses the file. `1250.0` passes, since data frames write whole numbers so. A row that also has an `amount` proves nothing, because its two must agree.
There is no option to overrule this: renaming a column is as easy, and stays with the file.

Cents under `amount` pay a hundred times too much, and no cell shows it (K9). These were weighed later:

| Option | Result |
| --- | --- |
| Demand a count and a total for a large table | It breaks every script, and a total that is copied from `--check` proves nothing. Not built. |
| Refuse any `amount` with no decimals | Bonuses are mostly whole, and so are all amounts in yen. Not built. |
| **Compare whole amounts with what their accounts have lately had** | Chosen (`UnitCheck`). It costs up to 20 searches and 3 s, only for a table with no decimals. The way on is in the file again: two decimals, or the other heading. |
| The same for euros under `amount_minor` | A table of tips is a hundredth of a wage too, and an engine would be stopped at random. Too little can be made up, and too much seldom comes back. Not built. |

It is a guess with the safe side chosen, and the factor of 30 is reasoned, not fitted to data. It cannot help a first payday, or a deployment with no index.

### Words for nothing

Reading `NULL` as empty would be a guess, and a worker can be called that. So the file is refused until a person says `--null` or `--literal`. The second is also how a table that was logged with the word is run again.
The list has exact spellings, since Null and Nan are names. `NA` passes as a country or a region. A `reason` is not judged, since nothing rests on it.
No list is complete, so the command also says how many rows name a decision that is neither in the file nor logged. It cannot refuse those, since a row may come before the one that it names.

### One opening

Reading one open file twice would survive a rename, but not a write in place, and a long run would then have to stop half way. So the command copies the file to one with no name, and reads only that. It refuses if the size or the time has changed by the end of the first pass.
That takes as much temporary space as the table.

### Further columns

An unknown column still refuses the file, since it may be a misspelt `ref`, or say "do not pay". `--ignore-column` passes over it, but its cells are still searched for rows that a stray quotation mark has swallowed. Digits in a first column with no heading need no option, since they can only number the rows.

## What remains

A right table can look exactly like one with bare whole euros under `amount_minor`, or with cents under `amount` for accounts that have no past. So can one that is cut just after a row, or between the two halves of a doubled quotation mark in a row's last cell. Those cuts pay no wrong amount or account.
Only a total from elsewhere can tell, and a batch's approval asks for one.

## Tests

`TableDoubtsTest.noCutOfATableGivesARowThatTheWholeTableLacks` cuts a table at every byte, with each column last. The others there cover each doubt and each way on.
