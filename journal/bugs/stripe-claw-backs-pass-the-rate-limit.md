# Claw-backs sent Stripe nearly twice its rate limit

## Found by

Independent testing of the clients and bank connectors, on real processes.

## How it showed

Under a limit of 10 a second, claw-backs made about 90 requests in 5 s.

## Cause

A claw-back looks its transfer up and then reverses it, on one turn of the pacer.

## Fix

A provider says how many requests a transfer takes, and the pacer puts off later turns by the rest. A 429 to that look-up still loses its
`Retry-After`, and a 403 still counts as the payer's fault.

## Cost

Claw-backs go at half the rate of payments.

## Test

`SparingReadsTest`, which was not run without the fix. The script that showed the bug now passes.
