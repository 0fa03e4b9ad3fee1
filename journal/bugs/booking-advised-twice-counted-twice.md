# A booking that was advised twice counted twice

**Found by** independent testing of `reconcile`. Two camt.054 gave one booking different bank references, and the day's camt.053 showed it once. A debit stayed `repeated` for ever. Half a return was recorded as the whole.

**Cause.** `Tally` dropped an advice only if the statement had no such line at all. It did not count them.

**Fix.** An advice too many is set aside once a camt.053 has its hour, in any order of reading. It may yet be booked on the next day, so it stops all writing. When the balances run on past that day, it becomes one more line of the listed booking. Debits that were advised with different times stay `repeated` until then. Two advices of equal credits that differ only in their references count once until a statement shows both.

Dropping the advice for good was rejected: the payment's later return would never have been recorded.

**Cost.** Two true, equal parts of one day wait for their statement.

**Test.** `StoriesTest.aStatementSaysHowManyBookingsWereAdvised`. Six rows failed without the fix.
