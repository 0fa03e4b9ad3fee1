# A query that was not UTF-8 read as 404

## Found by

Independent testing of the clients and bank connectors, on real processes.

## How it showed

`GET /v1/payouts?id=wk01-m%FCller` said that a paid id was not logged.

## Cause

The library's decoder put U+FFFD for the byte, and so asked for another id.

## Fix

`ServerExchange` answers 400 unless the unescaped query is UTF-8. It also refuses a bare `#`, after which the library dropped the rest.

## Cost

None.

## Test

`Http1Test` fails without the fix. The script that showed the bug now passes.
