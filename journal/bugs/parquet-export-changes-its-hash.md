# A closed period's Parquet export changed its hash when lanes were added

**Found by** independent testing of a month's work.

**Cause.** A group of rows ended only where a page of the answer ended, and pages are sized by the number of lanes. It showed only above 64 MiB.

**Fix.** Rows are written in lots of 4,096, whatever pages they came in.

**Test.** `ExportFormatTest.aLongExportToParquetHasEveryRowInSeveralGroups`.

**Cost.** Such an export has another hash than 0.3.0 gave it.
