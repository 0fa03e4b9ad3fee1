# A DOCTYPE with a rare character crashed `reconcile`

## Found by

A reading of the code, after the same fault halted gateways.

## How it showed

The XML parser's unchecked exception ended the command.

## Cause

`XmlWalk` let it out.

## Fix

`XmlWalk` turns it into a refusal, for reports and statements alike.

## Cost

None.

## Test

`ReconciliationTest.aDocumentThatUpsetsTheParserIsRefusedLikeAnyOther`
