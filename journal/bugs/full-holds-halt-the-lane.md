# A list of 34 releases halted a lane

## Found by

Independent testing of a month's work, on real processes.

## How it showed

Each of 34 holds had 999 takers. One list with a release for each halted the leader, and its repeat halted the next.

## Cause

All the changed lists of reservations went into one command, and a command over 4 MiB was a halt.

## Fix

`Lots` cuts a list by its bytes. Reservations and restored runs go through it. A call for reservations has 128 orders at most, so that its
answer fits a message.

By arithmetic, the other commands stay under the limit. Decisions come in pieces of 256, a page of facts has under 1,800, notes are 50,000
short ones at most, and an audit record has 500 ids. Any command that is still too large is [refused](overlong-decision-halts-the-lane.md).

## Cost

A long list of followers takes more calls between nodes.

## Test

`LargeCommandsTest` fails without the fix. The script that showed the bug now passes.
