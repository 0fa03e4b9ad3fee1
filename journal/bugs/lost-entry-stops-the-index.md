# An entry that was lost for good stopped the index for ever

**Found by** review, and then forced in a test.

**How it showed.** No replica gave a page past the entry, so every question got 503.

**Cause.** A page could only hold a decision or fail.

**Fix.** Once the operator has given an entry up and it is packed, a page names its slot and time, and goes on. The index keeps the moments of the rows that it lacks, a later return's too.
An answer that spans one is refused with `entry_lost` and that moment, so the caller can ask for either side.

**What remains.** Nobody knows the lost decision's worker or amount, so every search and total across that millisecond is refused. A list with a warning in it would be taken for whole by any program that does not know the warning.
Damage that is not given up still stops the index, since a peer or a watch may mend it.

**Tests.** `RecordsFeedTest.aPageNamesAnEntryThatIsGivenUpAndGoesOnPastIt`, and in `AnswersTest`, `aLostEntryRefusesOnlyTheAnswersThatItCouldBeIn` and `aReturnOfALostEntryThatIsOlderThanTheIndexIsNotLeftOutSilently`.
