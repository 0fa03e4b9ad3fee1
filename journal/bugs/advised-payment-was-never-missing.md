# A payment that was only advised was never missing

**Found by** independent testing of `reconcile`. A camt.054 advised a debit on a Saturday, and no statement ever booked it. Every run exited 0. If Monday did book it, it stayed a `possible_repeat`.

**Cause.** An advice was withdrawn only by a listing of its own day, and no listing names a weekend that the balances bridge.

**Fix.** A payment with only advices is `missing` once statements cover their booking days. `Likeness` counts a bridged day as covered.

`--settle` still takes an advice that its day's statement lacks, if the advice is read last. The bank calls it booked, and the next day may list it.

**Cost.** None.

**Test.** `LastingFindingsTest.aDebitThatIsOnlyAdvisedMustBeBooked`. Four rows failed without the fix.
