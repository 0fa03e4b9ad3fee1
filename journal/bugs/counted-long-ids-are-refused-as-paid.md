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

A counter with gaps, in another order, or with one row a table can still have a row refused, which must then be sent as a JSON line. If a table of counted ids was
first paid rounded, its original is not recognised.

## Test

`ResavedRowsTest.idsThatAreCountedUpRowByRowAreNotTakenForRounded`, `aRoundedCopyOfAPaidRowIsNotSentBesideIt`
