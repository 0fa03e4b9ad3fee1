# Two tokens got one name

## Found by

Independent testing of a month's work, on real processes.

## How it showed

Two requests created one name at once. Both secrets worked, with different scopes.

## Cause

Each node checked the name and then announced its token. Settings are keyed by the secret's hash, so both survived the merge.

## Fix

Lane 0's leader adds tokens one at a time, and checks the name against its own log (`TokenRegistrar`). Checking again after the announcement
was rejected, since a crash in between would leave both valid.

## Cost

Two more calls for each new token.

## Test

`CallersTest` in `log` fails without the fix. The script that showed the bug now passes.
