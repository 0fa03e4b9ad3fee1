# A misspelt option dropped a bank's rate limit

## Found by

Independent testing of the clients and bank connectors, on real processes.

## How it showed

With `request_per_second` set to 5, a gateway sent 47 requests in a second.

## Cause

Adapters read only the options that they knew. A first fix named the others in the gateway's log, and went on paying.

## Fix

A bank with such an option is sent nothing new, and `status` names the option. The gateway's other banks go on. An adapter from a jar keeps
its own options.

## Cost

A bank with a needless option waits until that is removed.

## Test

`BankOptionsTest` fails without the fix. The script that showed the bug now passes.
