# A table is read by a profile that a person confirmed

**Problem.** Thirty-six entries in `bugs` are about bank statements, and most about tables. The reader decided afresh, for each file, which way
money went, which rows were balances and which words were statuses. Each fix added a guess, and some then refused sound files. One minus in a
closing balance could turn a whole payday into credits, because a file's convention was inferred from that file.

| Option (reasoned) | Why not |
| --- | --- |
| Take only camt and one fixed table | Many banks and providers export neither, so each user would write a converter, with the same guesses and no tests. |
| Ship a layout for each bank | Nobody here has those banks' files, and a wrong layout would look authoritative. |
| Have the person write the layout | A dozen columns by hand invites mistakes that nothing shows. |
| Pass any table whose rows all match decisions | A column that says "queued" in an unknown word would pass. |

**Chosen.** `tallyway profile` proposes a layout and shows rows as they would be read. `StatementTable` reads by a layout and nothing else, so a
value that it does not know is a refusal. The guesses live in `Proposal` and `ProposedColumns`, where a wrong one costs a correction.

The manual's own table needs no profile. That is any table whose headings the manual lists, whose debits show, and whose dates have one reading.
The list keeps the German, French and Dutch names that the manual has always promised, and gained a few. For such a table the proposal has nothing to choose.

## People confirm without looking

The old tests are now run as a person who confirms whatever is proposed. At first eight of their tables then passed wrongly. All had no signs, and showed a
return only in their text or their balance. So a proposal has questions as well as guesses, and cannot be confirmed while one is open:

- a status or direction with no known meaning;
- a date with two readings;
- a debit whose text speaks of a return or cancellation, until its column is called a status or text;
- a list with no signs whose text varies, or that has a balance, until the person says that every row is a debit.

## What words still do

Free text never passes a line, fails a payment's debit or records anything. It was meant to do nothing at all, but two uses only add doubt, and dropping them would
have brought bugs back. A camt credit that is called a duplicate or a fee is left to a person. So is a credit with no reference and no account that is
called a return. A credit with an account needs no words: it is `returned` if that account was ever paid.

## Recording is asked for

A recorded return invites the engine to pay anew, and several of the bugs recorded false ones. So `reconcile` records only with `--record`. Without it, the
exit code is 1 and the command is printed. `--check` now means that the statement is not remembered either.

## Variants

147 variants of two exports, as people and spreadsheets save them, were confirmed blindly and read. 108 gave the clean file's bookings. Eleven had their
references or rows taken out on purpose, and showed that. The other 28 were refused with the line and the cause, among them amounts in scientific notation, dates as serial numbers and
cells such as `NaN`. None was misread. They showed one fault by its message: a debit's cell with no digit in it was taken for zero.

## Cost

The hope was to delete 900 to 1,400 lines, and that was wrong. The old reader's 1,344 lines in seven files became
790 that guess nothing. But the layout, its proposal and its questions take 790 too, and the command 400 more. With memory, the module grew from 4,521 lines to about 6,100. The gain is that no guess is trusted.

An unsigned list and any table with an unlisted heading now exit with 3 until they are confirmed. So does a signed table on a day with no debit, unless its
bank has a profile. A second header refuses the whole file. A bank has one encoding for all of its tables.
