# Under a rollback's bar, a look-up and search disagreed on an uncleared payout

**Found by** a lead, which a test confirmed.

**How it showed.** A row of an open or cancelled batch read `in_doubt` in a look-up. The feed, which search goes by, had it as unsent.

**Cause.** After a rollback the ledger doubts every unspent slot. The book ignores that for a payout whose whole receipt nobody has had, and the look-up did not.

**Fix.** Look-ups, lists and repeats tell such a payout as `not_sent`. The rule for a `ref` still goes by the ledger.

**Cost.** None.

**Test.** `CancelledDoubtsTest.aPayoutThatWasNeverClearedIsInNoDoubtInALookUpAsInTheFeed` fails without the fix.
