# `statement --reference` passed lines that it had not checked

## Found by

Independent testing of the worker's commands.

## How it showed

It exited 0 for a cancelled, repeated, reversed or different amount in whole yen, for a debit in brackets, and for a wrong amount beside a balance that fitted.

## Cause

A line with no readable amount agreed before any other check ran, and one fitting amount among several was enough.

## Fix

The outcome and repeats are checked with or without an amount. A line passes only if every amount but a labelled balance is the decision's, and [nothing unexplained is left](wrong-bank-line-gets-tick.md). A line of a returned payment does not pass, as on the page. A bare reference is still looked up.

The command and the page have since stopped reading a line's text, so [no free text earns a tick](../pasted-lines.md), and this rule is gone.

## Cost

More lines exit 1 with `CHECK BY HAND`. A bare reference exits 1 if its payment was not executed, came back or has no known outcome.

## Test

`BankLinesTest.aLinesOwnTextEarnsNoTickAndTheDecisionIsShown`, and "a pasted line's own text earns no tick…" in `pages.test.ts`.
