# A cancellation by id answered `in_doubt` though it had succeeded

**Found by** independent testing of [the recall of unfetched files](cancelled-file-is-fetched.md).

**How it showed.** The answer was `in_doubt`, and a look-up straight afterwards read `cancelled`.

**Cause.** The answer was made before the recall, whose outcomes were thrown away.

**Fix.** A `cancelled` among those replaces it.

**Cost.** None.

**Test.** `CancelledDoubtsTest.aPayoutInAFileThatIsNotFetchedIsCancelled`, which had demanded the wrong answer.
