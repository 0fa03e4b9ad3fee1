# Sending a failed row again got its reissue refused and barred

**Found by** independent testing of holds, on real processes.

**How it showed.** A list had a rejected `pay` of a hold, and then its reissue. The reissue was refused as `over_ref` and barred, though the whole hold was left. A cancelled, returned or conflicting row did the same.

**Cause.** Every row asked for its part, whatever had become of its id. A failed payout's part then counted as executed.

**Fix.** A row asks for nothing if its id has failed, is barred, or has another decision. A part that a payout gets just as it fails makes the others wait, and refuses none.

**Cost.** None. Ids that were barred stay so.

**Test.** `ChangedOutcomesTest.aRowThatCanTakeNothingKeepsNothingFromTheNextInItsList` fails without the fix, but for its barred row.
