# A lost connection was shown as missing decisions

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** The connection was lost while 5,000 decisions loaded. The page said in red that they were missing, and its one button filed hundreds of demands.

**Cause.** A failed fetch was taken for a gap.

**Fix.** An entry is missing only if a server answered for its range and left it out. The rest is `unfetched`. See [A failed fetch](../one-certified-moment.md#a-failed-fetch).

**Test.** `StatementTest.aFailedFetchIsNotAGap`, and "a connection that is lost while decisions load…" in `pages.test.ts`.
