# A reopened page showed no sign of an open demand

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** The worker filed a demand, and opened the page again.

**Cause.** The page kept its demands only in memory.

**Fix.** The device keeps open demands, and the page follows them again.

**Test.** "a demand that is still open is followed again after a reload" in `pages.test.ts`.
