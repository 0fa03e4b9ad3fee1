# The demo stopped at a claw-back that was still pending (open)

**Found by** running `./tallyway demo` from a fresh clone at e727c264, on two cores, beside five other clusters under faults.

**How it showed.** `payout` ended with 3. The three payments were executed, and the claw-back was `pending` and `not_sent`. That answer was true, but the demo expects all four to be executed.

**Cause.** Not known, since the demo keeps no logs. A claw-back waits for its `ref`, the seal and a watch's audit, and the guess is that those outlasted the wait.

**Fix.** None yet. Three later demos passed, two of them on two cores, and a fourth met a port in use. On two cores of a quieter machine, twelve runs of the same file took 3 to 6 s, as did six on 0.2.1.
