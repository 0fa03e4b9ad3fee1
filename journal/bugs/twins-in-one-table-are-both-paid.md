# An id and its twin in one table were both paid

## Found by

Independent testing of files, on real processes.

## How it showed

A person put `#` before a row, and wrote the corrected row below it. Both were paid. By reading, so was a UUID that another program had
saved in capitals.

## Cause

Twins were looked for only in the log, and letter case made no twin.

## Fix

`TwinLines` compares a table's ids in the first pass over it, for `--check` too. Both rows are refused, unless one is logged already.
Refusing only the later would pay the row that was commented out.

The log is also asked for an id with each word small, in capitals or with a first capital. A first fix tried only five spellings, and
independent testing paid `pay-2027-W01-17` again in capitals. [Other cases](id-in-other-letter-case-paid-twice.md) need more than guesses. Within a table, any two cases of one worker's id are
twins.

## Cost

The first pass hashes each id and its twins, and keeps two entries of 16 bytes for each row. The log is asked about 2 more ids for an id of
one word, 8 for two and 26 for three, which slows a large table; that was not measured. Two payments with such ids must go as JSON lines.

## Test

`ResavedRowsTest` and `TableIdCheckTest` fail without the fix. The script that showed the bug now passes.
