# A blocked payer had payments rejected or returned, one report at a time

## Found by

Independent testing of the bank connectors, on real processes.

## How it showed

A file bank said `AC06` of every transfer, in a report for each. All were `rejected`, or `returned` if the reports were about a copy
of a settled file.

## Cause

Whose account is meant was judged within one report.

## Fix

The records keep the payments that were refused like that since the last settlement, for a day (`BlockedAccounts`). From the third
such report on, the account is taken for the payer's, as at the HTTP banks. The first two stay in doubt, unless something
else in their file has gone through.

In a settled file, the first two still counted as returned, since nothing tells them from the payee's bank's word. So `AC06` and `AG01`
now return nothing. The payment stays `paid`, with a note for a person.

## Cost

A blocked payee who is alone in a file needs a ruling. So does a true return for a blocked account. Three blocked payees in a row pause the
bank until a person has looked.

## Test

`PayeesCodesTest.onlyAPersonReturnsASettledPaymentForACodeThatACopyCouldDraw`,
`LaterReportsTest.theThirdBlockedAccountInARowIsThePayers`, `blockedAccountsAreThePayeesWhileOthersAreSettled` and
`aCopyThatMeetsABlockedPayerNeitherReturnsASettledFileNorPausesTheBank`.
