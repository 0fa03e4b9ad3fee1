# A file that was accepted only in part read as all paid

## Found by

Independent testing of the bank connectors, on real processes.

## How it showed

The bank said `PART` with no names or counts, and then `ACSC` for the file or its batch.

## Cause

Refusals were known only from names and counts.

## Fix

`PART` counts as one refusal unless its report shows something as pending. The settlement then covers nothing until a refused
transfer is named.

## Cost

If the bank never names it, the file's payments need a person.

## Test

`LaterReportsTest.aFileThatWasAcceptedInPartIsNotSettledUntilTheRestIsNamed`.
