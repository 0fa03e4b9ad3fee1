# Evidence with a very large total failed `verify`

## Found by

Independent testing of the worker's page.

## How it showed

A total above 2^53 minor units was saved one unit off.

## Cause

The page turned its totals into floating-point numbers to write and compare them.

## Fix

It writes and reads such numbers as raw JSON digits.

## Cost

Such a total needs a browser with `JSON.rawJSON`. A file with a rounded total, which `verify` always refused, is now refused by the page too.

## Test

`pages.test.ts`: "a total above 2^53 keeps every digit".
