# The demo stopped at a claw-back that was still pending

**Found by** running `./tallyway demo` from a fresh clone at e727c264, on two cores, beside five other clusters under faults.

**How it showed.** `payout` ended with 3. The three payments were executed, and the claw-back was `pending` and `not_sent`.

**Cause.** The demo took a true answer for a failure. A claw-back is `pending` if its audit outlasts the call, or if the look-up of its `ref` does not succeed at the first try. The log then pays it by itself.
Which of those it was is not known, since the demo keeps no logs. Stopping both watches for 35 s brought the same failure back, though 15 s did not.

**Fix.** The demo sends its file again while an outcome is open, for up to two minutes, as a user may.

**Test.** `ShellTest.aCommandIsRepeatedOnlyWhileAnOutcomeIsUnknownAndTimeIsLeft`. With the fix, the demo also passed that stop of 35 s, once, by hand.
