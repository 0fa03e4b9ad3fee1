# Enquiries were longer than the bank allows

## Found by

Independent testing of the bank connectors.

## How it showed

A bank that takes lists of ten answered 413, and its doubts never settled.

## Cause

Only transfers kept to `transfers_in_request`.

## Fix

Enquiries keep to it too.

## Cost

None.

## Test

`EnquiriesTest.noEnquiryIsLongerThanTheBanksLongestList`.
