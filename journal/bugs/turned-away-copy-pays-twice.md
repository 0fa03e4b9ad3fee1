# A proxy's copy that the bank turned away made a receipt pay twice

## Found by

Reading, while [the same fault with a 429](resending-proxy-pays-twice.md) was mended.

## How it showed

The bank paid a transfer, the answer was lost behind a proxy, and the proxy sent the request again. The copy got 503 `not_taken`, or
at a bank with keys 401 or 403, or at Stripe also 429. The gateway freed the claim, and paid under a new attempt.

## Cause

Those answers are given before the bank looks at the attempt or its key, so they speak of one copy. They were taken for proof about
all.

## Fix

No such answer frees a claim unless the bank has the option `never_resent`, which replaces `trust_429`. What never left the gateway
is still freed. A fence or a resend under the key ends the doubt.

A paused bank is tried with one transfer at a time, and each trial could now leave a doubt. So a provider whose look-ups fail just
as its last transfer did counts as down. And no transfer is sent with a key that Stripe has just called unknown, since its doubt
would be on a rail that no other key opens.

## Not taken

Freeing the claim once the bank has said `not_seen` for 25 s would spare the person. But the original may lie with a frozen server
behind the proxy, which pays it when it wakes.

## Cost

Without the option, what is on its way when a bank goes down is `in_doubt` until the bank is back, and cannot be cancelled
meanwhile. At a bank with neither fences nor lasting keys it takes a person, and so it does if the fault outlasts a tenth of the
key's life. A key that may look up but not pay leaves up to one more doubt for each gateway every 12 s.

## Test

`WhoseFaultTest.whatTurnsAwayAProxysCopyOfAPaidRequestFreesNothing`, `whatABankWithFencesOrKeysTurnsAwayIsPaidUnaided`,
`aWrongKeyOrAddressLeavesOnlyTheFirstTransferInDoubt`, and
`StripeProviderTest.onlyAKeyThatWasKnownToBeInvalidShowsThatNoCopyWasPaid`.
