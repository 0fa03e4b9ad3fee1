# Pauses of up to 45 minutes did not count as age

**Found by** reading the code, during [the first fixes of ages](a-payouts-age-was-wrong.md).

**How it showed.** In a test, a bank worked for 5 s and stood for 45 s, again and again, under a limit of 8 minutes. Its queue never aged. As shipped, pauses of 45 minutes would do the same.

**Cause.** A turn is entered every sixteenth of the age limit, and said nothing of the time since the last. So any gap of up to two such steps passed for movement.

**Fix.** The leader notes the stretches in which each bank takes queued payouts, and a turn carries them. The rest of a gap counts as age. A stretch ends after a minute with no progress, and is taken back if a sampled transfer of it comes back unsent.
A turn every minute was the other choice, but each payout's age would then be a sum over thousands.

**Cost.** There is a new kind of command, and stored turns have one more field. Those of 0.3.0 count as up to 45 minutes of movement each.
A new leader has not seen the movement since the last turn, so each change of leader can add 23 minutes to the age of a long queue. A bank that takes less than a payout a minute counts as standing still.

**Test.** `ShortPausesTest.theyAddUpToTheAgeLimit` fails without the fix.
