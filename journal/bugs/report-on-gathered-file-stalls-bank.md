# A report on a gathered file stalled its bank

## Found by

Independent testing of the bank connectors.

## How it showed

1,000 single cash-outs filled a file, and the bank reported on each. No enquiry finished in time, and new payments were turned
away.

## Cause

An enquiry parsed the joined file's reports again for each of its parts.

## Fix

An enquiry reads each file's reports once (`Tracing`).

## Cost

None.

## Test

`ReportsTest.anEnquiryReadsAJoinedFilesReportOnceForAllOfItsParts`.
