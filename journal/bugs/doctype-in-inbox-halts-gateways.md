# One report with a DOCTYPE halted every gateway

## Found by

Independent testing of the bank connectors.

## How it showed

A comment in a report's DOCTYPE held a character beyond U+FFFF. Every gateway halted, and halted again when it was restarted.

## Cause

The JDK's parser throws an unchecked exception there, which `XmlWalk` let out.

## Fix

`XmlWalk` turns any exception of the parser into a refusal, and leaves those of its visitor alone. Bank statements are read
through it too.

## Cost

None.

## Test

`FileExchangeTest.aReportThatTripsTheParserIsLeftUnread`.
