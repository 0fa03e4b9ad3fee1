# An advice that 0.3.0 had read was called a repeat of its own booking

**Found by** independent testing of `reconcile`. Release 0.3.0 read a debit in a camt.054. After the upgrade the next day's statement booked it, and that was `repeated`.

**Cause.** An old line does not say what kind of document showed it, and was taken for a statement's.

**Fix.** An old line beside a later day's is a `possible_repeat`, which names the day to read again. That reading makes it `repeated` or clean.

The first guess was that the old memory's spans would tell. It kept none for a camt.054, and a day can have both a statement and a later advice.
The first fix doubted every old line, and `FrozenDataTest` failed. A line of a day that was read as a table is now taken for that table's. That is wrong only if a camt.054 of the same day was read beside it.

**Cost.** In a camt, a true repeat just after the upgrade exits 3, not 1, until the earlier day is read again. One test expected `repeated` from the very same memory and statement. It now expects that after the second reading.

**Test.** `LastingFindingsTest.anAdviceThatAnEarlierReleaseKeptMayBeBookedOnTheNextDay`, which was expected to fail, and `aDebitThatAnEarlierReleaseKeptIsARepeatOnceItsDayIsReadAgain`.
