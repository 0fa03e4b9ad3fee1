# A revoked token went on reading payouts

## Found by

Independent testing of a month's work, on real processes.

## How it showed

A call to `/v1/events` waited while its token was revoked, or expired. It got a later payout, with worker, account and amount.

## Cause

A token was checked only when its call began.

## Fix

`WhileTokenLasts` checks it again before every answer, and before each piece of a streamed one. A read then gets 401. Any other request gets
503 `unknown`, or its stream is broken off, since it may have taken effect. An answer to `DELETE` has no data, and is let through, so that a
token can revoke itself.

## Cost

One hash for each piece of an answer. A node that cannot tell which tokens are valid withholds a named caller's answer.

## Test

`CallersTest` in `log` fails without the fix. The script that showed the bug now passes.
