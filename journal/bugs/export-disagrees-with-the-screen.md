# The page's export had other dates and sums than its screen

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** On a phone at UTC+14, rows carried another date. Claw-backs and cancelled rows added up as pay.

**Cause.** The export had only the time in UTC, and one column for every kind and outcome.

**Fix.** It ends with `local_date`, `paid`, `held` and `taken_back`.

**Test.** "the columns of an export add up…" and "5,000 entries can be searched…" in `pages.test.ts`. The second at first used UTC+14 at any hour, where the date is UTC's until 10:00 UTC. It now picks a zone on another date.
