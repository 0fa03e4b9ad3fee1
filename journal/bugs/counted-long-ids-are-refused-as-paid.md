# New rows with counted ids of 16 digits or more were refused as paid

## Found by

Independent testing of the fix for [rounded ids](rounded-id-paid-twice-after-resave.md), which caused it.

## How it showed

With ids counted up from 202700000000000901, the worker who once had the id that ends in 1000 got `id_conflict` in each later week. And a rounded copy of a paid row was paid if the row stood in the table too.

## Cause

With a counter, a round id and all its originals are real ids, and the same workers recur. A twin with a row of its own never counted.

## Fix

An id that is one more than the row above, or one less than the row below, is not taken for rounded. A twin in the table counts if the amounts agree.

## Cost

A counter with gaps, in another order, or with one row a table can still have a row refused, which must then be sent as a JSON line.

## Still open

If a table of counted ids was first paid rounded, its original pays again each row that was paid under a round id. The log then holds `…020`, and the table has `…021` and `…022`, the first for the same
worker and amount. A counter that gave `…020` to last week's payment leaves the same, and `idsThatAreCountedUpRowByRowAreNotTakenForRounded` requires that one to be paid. Asking whether `…019` is logged too
would tell most such cases apart, but refuses that test's row, as it would for any counter that is shared with other records.

The same holds for any change of an id that gives what may be another payment's: only the id says that two rows are one.
`ResavedRowsTest.aCountedRowThatWasPaidRoundedIsNotSentAgain` is expected to fail.

## Test

`ResavedRowsTest.idsThatAreCountedUpRowByRowAreNotTakenForRounded`, `aRoundedCopyOfAPaidRowIsNotSentBesideIt`

**Since then** [one rule](../ids-in-tables.md) has replaced this tracing, and closed what it left open: a table brings no new id of such a form. The test is `TableIdCheckTest`.
