# A proxy that resent a request made a receipt pay twice

## Found by

Reading the project's own records, and then independent testing on real processes.

## How it showed

A proxy sent a paid request again, the bank answered the copy with 429, and the gateway freed the claim. Or the proxy resent only
because of the `Idempotency-Key` header, which the bank ignored.

## Cause

Both were safe only under terms that nothing in a bank's settings confirmed. `http_keys` freed a first transfer on a 429 in the
same way.

## Fix

The header is sent only with the option `idempotency_key`, and a 429 frees a claim only with `never_resent`.

## Not taken

Freeing a 429 once an enquiry says `not_seen` would only narrow the race.

## Cost

Without `never_resent`, a 429 leaves a doubt. A fence or a resend ends it, but at a bank with neither it takes a person. A bank that
relies on the header must be given the option.

## Test

`HttpBankTest.aBankThatPromisedNothingIsSentNoLeaveToResendAndIts429FreesNothing`,
`KeysTest.aLimitThatAnswersAProxysCopyFreesNothing`.
