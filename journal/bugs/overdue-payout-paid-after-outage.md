# A payout past its age limit was paid after an outage

## Found by

Independent testing of the payment path.

## How it showed

The first decision after a restart went into the window that had been open, and the unsent payouts before it were paid, however
old.

## Cause

A page of the book kept one time, that of its newest decision.

## Fix

The page keeps the time of its first decision. One that is logged over a second away from that gets a time of its own.

## Not taken

Copying the old time only when the page's jumps would still let ages creep down in steps of under a second.

## Cost

A few bytes for each unfinished payout of a page that fills slowly.

## Test

`BookTest.aLaterDecisionInAPageMakesNoEarlierOneYounger`.
