# A flood of convictions hid a missed range from the account whose entry it held

**Found by** reading.

**How it showed.** With too many convictions to read, a statement was complete on a watch's word. It lacked a missed range that had cost nothing, though the range held one of its entries.

**Cause.** The watch's index lists a conviction under the tags that it names, and a range names none.

**Fix.** The index looks each such range up in the mirror, and lists it under the accounts there. Until it can, it gives the range to every account, whose verifier sorts it out.
Giving them all to everybody for good would have let the operator overflow every word.

**Cost.** A watch process gives no word while about a thousand ranges are unplaced: in another process's lane, lost, or only in an object store. A statement that needs the word is then not complete.

**Test.** `WitnessedStatementTest.aFloodHidesNoMissedRangeThatHeldTheAccountsEntry`.

Ranges in a store or in another process's lane [are now placed too](../repairs-that-gave-up-early.md).
