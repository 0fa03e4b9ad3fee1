# Files left without what their bank needs

## Found by

Reading the adapters against their providers' documents.

## How it showed

A transfer to an account that is no IBAN had no `CdtrAgt`, one to Switzerland had no address of the payer, and no option wrote `InitgPty/Id`.

## Cause

Only SEPA's limits on the payee were checked before a claim.

## Fix

The options `payee_bic` and `initiator_id` fill those in. A payment that the file cannot carry is refused before it is claimed, and the refusal names the option.

## Cost

A bank that adds the payer's address itself must now be given it too.

## Test

`TransferFileTest.aFileNamesItsSenderAndTheBankOfEachAccountThatIsNoIban` and `aPaymentThatTheFileCannotCarryIsRefusedWithTheOptionThatItNeeds`.
