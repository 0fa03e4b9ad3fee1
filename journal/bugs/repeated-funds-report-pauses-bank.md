# An old refusal for funds paused the bank again

## Found by

Independent testing of the bank connectors.

## How it showed

After the documented steps had got a refused file paid, the transport brought the old report again. The bank was paused, and the
steps failed on rows that were paid.

## Cause

Each such report wrote the note afresh, with every refused transfer. Any other file in `unfunded` paused the bank too.

## Fix

A note takes only transfers that no earlier report refused, and loses those that can no longer be freed. Only the gateways' own
notes count.

## Cost

None.

## Test

`ReportsTest.neitherAnOldRefusalNorAStrayFilePausesTheBank`.
