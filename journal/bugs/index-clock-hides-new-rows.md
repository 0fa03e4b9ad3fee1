# One wrong date on the index hid even new payouts

**Found by** independent testing of the operator's tools, on real processes.

**How it showed.** The index ran once with a date more than `keep_months` ahead. Under the true date, a search for a later payout answered 200 with no rows.

**Cause.** It dropped days by its own clock alone, and its mark of what is kept never goes back.

**Fix.** A day is dropped only once it is old by the lane's time too. An idle lane is asked to move its time on, and an empty index goes by the lane's newest decision. An index whose mark is already in the future is built again.

**Cost.** A new index makes a second binary search of each lane.

**Tests.** In `AnswersTest`: `aClockThatIsYearsAheadDropsNothingRecent` and `anIndexThatHasDroppedTheFutureIsBuiltAgain`. `theRowsOfAnIdleLaneAreDroppedThoughNobodyAsks` guards what the fix could have broken.
