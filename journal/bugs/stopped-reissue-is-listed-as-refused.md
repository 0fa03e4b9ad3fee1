# A reissue that was stopped for its wage's sake was listed as `refused`

**Found by** independent testing of reissues, on real processes.

**How it showed.** A reissue was in doubt when its wage's return was undone, and then proved unsent. It was rightly not sent, but its reason read as if the wage were still due.

**Cause.** Each piece of news of its outcome cleared the mark that it waited for another decision.

**Fix.** The stop sets that mark, and news of a stopped payout keeps it. Stored notes apply as before.

**Cost.** None.

**Test.** `ChangedOutcomesTest.aReissueThatIsStoppedInDoubtAndProvesUnsentAwaitsItsRef` fails without the fix.
