# A payee called Duplessis hid three returns

## Found by

Independent testing of the clients and bank connectors, on real processes.

## How it showed

A report sent three settled transfers back with `AC04`, and its words had the payees' names. All three stayed `paid`.

## Cause

`Reasons` took `dupl`, `doubl` or `reeds` anywhere in the words for a duplicate.

## Fix

It now matches the words themselves, and first takes out any name or text of several words that the report quotes from the transfer. A
bank's own codes are matched as widely as before.

A name that is itself such a word needed [a second fix](payee-named-like-a-duplicate.md).

## Cost

None.

## Test

`ReasonsTest` fails without the fix. The script that showed the bug now passes.
