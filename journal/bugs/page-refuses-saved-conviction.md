# The page called a saved conviction false

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** Opening one gave a red "Do not rely on it".

**Cause.** The page could not read that kind of file.

**Fix.** It verifies the conviction, and shows it.

**Test.** "a voided receipt changes the verdict…" in `crooked.test.ts`.
