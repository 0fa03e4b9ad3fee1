# Two bookings counted as one, and one as two

**Found by** independent testing of statements and files. A second debit exited 0, half a return was recorded as the whole, and a single debit was called a repeat.

**Cause.** The memory kept no origin for a line. Two lines were one if they moved the same money on a day of the file in hand, and the later replaced the earlier.

**Fix.** Each line is kept with its statement, own account, direction, time and bank reference. `Tally` groups them anew in each run, and what it cannot tell is a `possible_repeat`. A back-dated entry no longer stretches a camt.
The seeded test caught three faults of the first version. It took balances that joined by chance for proof of two bookings. A scan of the memory skipped each statement whose id began with the byte 255. And it trusted a first statement that was the second of its day. An extra pass over each table also broke the limit on memory of `BankFileFuzzTest`.

**Cost.** The memory has new kinds of record, and one line for each statement that shows a booking. Older lines still show a repeat, but prove nothing until they are read again.
[Two exports of one day](exports-of-one-day-hid-a-repeat.md) and [findings that lasted one run](finding-lasted-one-run.md) have entries of their own.

**Test.** `InventedBankTest`, and the first three tables of `StoriesTest`. They fail at e795ae19. The nine original stories now pass on a real cluster.
