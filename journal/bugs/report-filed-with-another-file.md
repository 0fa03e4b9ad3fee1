# A report that reused a name rejected another file's payouts

## Found by

Independent testing of the bank connectors.

## How it showed

The transport called every report `status.xml`. One gateway read an acceptance, another filed it, a rejection of another file
arrived, and the first gateway filed that with the accepted file.

## Cause

`Inbox` read a name, and then moved whatever had that name by then.

## Fix

A report that reads as whole is renamed within `inbox`, and only what is read under that name is filed. Any gateway finishes such
a file. A kept report that is about another file goes back to the inbox.

## Cost

Each report is parsed once more.

## Test

`ReportsTest.aReportThatTakesTheNameOfOneBeingReadIsFiledWithItsOwnFile`, `aReportThatWasMisfiledIsFiledAgain`.
