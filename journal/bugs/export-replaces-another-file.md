# `export` overwrote a file that was no export

## Found by

Independent testing of a month's work, on real processes.

## How it showed

`--out` named a payroll in Parquet, or JSON lines that began with `row`. It was replaced, and the command exited 0.

## Cause

Only the first bytes were compared, and every Parquet file has the same.

## Fix

The whole header of a CSV file is compared, the fields of the first JSON line, or the schema of a Parquet file. Exports keep their bytes.
`statement --out` and `--csv` had no check at all, and now replace only a statement.

## Cost

None.

## Test

`ExportFormatTest` and `DraftTest` fail without the fix. The script that showed the bug now passes.
