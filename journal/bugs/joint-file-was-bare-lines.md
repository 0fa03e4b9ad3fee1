# `slash` and `verify` misjudged a joint statement

**Found by** a tester, on real processes.

**How it showed.** `slash` said that a joint file did not verify. `verify` passed one whose link lacked a bank, and so a wage of 990.00. Neither it nor the page noticed a line that was lost.

**Cause.** Nothing in the file described the whole, and each command read it in its own way.

**Fix.** [Each part describes the whole](../one-verdict-for-a-link.md), and both commands read parts through `SavedStatement`.

**Cost.** A new version of the file for joint links. An older one is not called complete.

**Test.** `web/test/joint.test.ts` and `drills.test.ts`.
