# Rows under a second header were paid by the first one

## Found by

Independent testing of payout files, statements and the client.

## How it showed

Two exports were joined, and the second gave cents. Its workers got a hundred times their pay.

## Cause

The second header was refused as one bad row.

## Fix

The first pass refuses a file with a differing header, with any separator, or with a full row of words and no digit. The
same header again is passed over. In a statement, all below a differing header is `unreadable`.

## Cost

Joined exports that differ must be split.

## Test

`DecisionTableTest.aSecondHeaderThatDiffersRefusesTheFile`,
`ReconciliationTest.noRowHidesInAQuotedCellOrIsReadByAnotherTablesHeader`
