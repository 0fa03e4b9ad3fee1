# Under a locale that is not installed, an id with an accent was not found

## Found by

Independent testing of payout files, statements and the client.

## How it showed

`payout --id` and `--cancel` missed the payout, which was then paid.

## Cause

The launcher believed the locale's name. Java fell back to ASCII.

## Fix

The launcher asks `locale charmap`, and counts its warnings too, since any missing category has that effect. An argument
with U+FFFD is refused.

## Cost

One more small process at each start.

## Test

`ReleaseTest.anArgumentKeepsItsAccentUnderALocaleThatIsNotInstalled`, `ArgumentsTest`
