# One board leader's clock dated every statement

**Found by** reading the code of 0.2.0.

**How it showed.** Its calendar time set `as_of`, the page's test of age, the end of a pinning and the period that `reconcile` reads.

**Cause.** The other parties accepted any date in a block.

**Fix.** Parties tell each other their clocks. The leader uses the median, and the others refuse a date more than 10 s beyond what they hear. See [What a block says that no rule can check](../dates-and-foundings.md).

**Test.** `CalendarTest.aLeadersFalseDateIsInNoBlock`.
