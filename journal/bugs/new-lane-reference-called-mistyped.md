# A reference from a newly added lane was called mistyped

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** It was pasted into a page that had loaded before the lane was added.

**Cause.** The page knew only the lanes of the statement that it had.

**Fix.** It fetches the statement again, finds the reference, and links to its row.

**Test.** "an old link shows both lanes…" in `grown.test.ts`.
