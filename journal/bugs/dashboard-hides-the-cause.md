# The dashboard gave the wrong cause of two faults

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** With its own watch stopped, it blamed the board. An audit that had stopped until `watch clear` showed only as a lag.

**Cause.** It had no words for either.

**Fix.** It names its own watch's silence, and the lane and window at which an audit stopped.

**Test.** "the dashboard names a stopped audit, and its own watch's silence" in `pages.test.ts`.
