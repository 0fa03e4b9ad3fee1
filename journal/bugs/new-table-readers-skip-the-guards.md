# A damaged list gave one worker another's link

**Found by** independent testing of 0.5.0 with other people's files (`stray-quotes-give-a-worker-anothers-link`, `cut-list-gives-a-link-to-another-account`, `stray-quotes-hide-a-double-payment`).

**How it showed.** With two ditto marks in a column that is passed over, a worker got the next one's link, which cannot be revoked. A list that ended inside its last account did the same. `differences` said that two systems agreed, though a wage between such marks was paid twice. All exited 0.

**Cause.** Each guard came from an earlier bug of `payout`, and lived in its `DecisionTable`. The two later commands opened the table themselves, and had none.

**Fix.** `JudgedTable` is the one reader. A command only describes its columns, in a `TableKind`, and `LayeringTest` refuses any other way to open a table. The guards against rounded accounts and padded quotation marks moved with it. A rounded worker is refused in a list too, since two of them would share a link.

The guard against swallowed rows counts a quoted cell's lines that hold values. For a list of workers, "an account that is not blank" was wrong in both directions: it refused true addresses of two lines, and it missed a swallowed row whose own account was blank, which is the row that then gets the next one's.
Now a line counts if it has every cell, unless prose stands in the account's place.

`reconcile` keeps its own reader. A bank's table has no fixed columns, and it already has the guards against swallowed rows and second headers.

**Cost.** Both commands copy the table, and read it twice. A list with no last line break may need `--whole`.

**Test.** `WorkerListTest` cuts a list at every byte, and puts stray marks into 300 seeded lists. `ComparisonTest.aTableThatCouldHideADifferenceIsRefused`.

**The fix's tester** got another's link all the same, with ditto marks in two rows of which the first had a remark for its account, or was short. A cell of several lines that begins and ends at a separator or a line break is now refused, whatever it holds.

**A second tester** did so again, with a space, a dash or a word beside either mark. Each guard had gone by what the cells say. The new one goes by shape: a cell is refused if its first line has just the separators that its row has after it, and its last line those before it.
An address of two lines can have that shape, so a separator does not count if a space follows it, unless the table is padded so too. The first try refused the reason `Fares 112,50, tips 8,00, tolls 3,20, bonus 1,80`, so decimal commas do not count either.
`WorkerListTest.norDoTwoWithAnyTextBesideThem` has 500 seeded lists.
