# A bank with keys stayed down if it answered a look-up of an unknown transfer with 400 or 404

## Found by

Reading the bank connectors.

## How it showed

After one failed request, such a bank's payments got `bank_down` until the gateway restarted.

## Cause

The probe looks up a transfer that nobody made, and took any answer but 200 for a failure.

## Fix

A 400 or 404 shows that the bank is there. It counts as a failure only if the last transfer got the same answer and no list of
returns has come since, as with a wrong address.

## Cost

Such a look-up still proves nothing, so a transfer that this bank never got waits for a person.

## Test

`WhoseFaultTest.aBankThatCallsAnUnknownTransferABadRequestComesBackUp`.
