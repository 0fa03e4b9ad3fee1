# One lost entry stops a lane's payments for good (open)

**Found by** independent testing of the board.

**How it showed.** One sealed decision was damaged on every replica before any watch had it. After the conviction and a new bond, both audits still waited at that window.

**Cause.** `Audit.pump` waits for ever on the download.

**Fix.** None yet. Excluding the window is not enough. Without the leaf, a mirror can rebuild no later counts root, and the account's next ordinal looks skipped, which would convict under every new bond. It needs an archive that can hold a gap, and counts that are learnt again through demands.

**Not taken.** Skipping the entry on `watch clear`, and vouching by ordinals alone until the lost account is paid again. Payments would flow, but for the price of one bond an operator could
switch off the audit of a lane's counts for good. The watch's census would also leave the lost leaf out, so a statement could be called complete without it. That trades a wait for a wrong answer.

**Cost.** None.

**Test.** `known-issues/lost-entry-stops-the-lane-for-good.py`, which is expected to fail.
