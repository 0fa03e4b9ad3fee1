# The bank's check of names left every payout in doubt

## Found by

Independent testing of the bank connectors, on real processes.

## How it showed

A report gave each transfer `RCVC`, which says that its name matches. The file's later settlement paid none of them, and a note said that the bank had contradicted itself.

## Cause

Any status that was not known to be under way counted as a refusal.

## Fix

The check's statuses count as pending. In a report that rejects the whole they are passed over, so that they hide no refusal. So are a match and a name that cannot be checked in a report that settles the whole: at first those stayed at the bank for ever. Their words are a person's name, and no longer hint at a duplicate. A mismatch gets a note, a line in `status` and an alert.

## Cost

One more folder to look after. A status that is still unknown goes on withholding its file's settlement, which is the safe side.

## Test

`PayeesCodesTest.aCheckOfNamesSettlesNothingRefusesNothingAndShowsAMismatch`, `aReportThatSettlesItsFileSettlesEachNameThatItFindsNoFaultWith` and `aMismatchIsListedOnceAndHidesNoRefusalOfItsFile`.
