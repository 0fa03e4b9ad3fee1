# An account with no decisions got a puzzling line under a green tick

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** The page said "No decision about this account can be shown".

**Cause.** It had no words of its own for an empty statement.

**Fix.** It says that nothing is recorded, and what to do if pay was expected.

**Test.** "an account with no decisions…" in `pages.test.ts`.
