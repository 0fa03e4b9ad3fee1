# A value date was called a repeat

**Found by** independent testing of `reconcile`, as a lead. A camt had a debit on one day, and a table of value dates had it on the next. That was `repeated`.

**Cause.** Every date was taken for a booking day.

**Fix.** A statement remembers whether its dates are headed as value dates. Beside one that is dated otherwise, lines a few days apart are a `possible_repeat`.

The first try doubted every table beside a camt. A test showed that this turned a sure repeat into a possible one.

**Cost.** One more flag in the memory, in a byte that was there. Value dates that are headed only `date` are still taken for booking days.

**Test.** `StoriesTest.aTableMayDateABookingByItsValue`. Two rows failed without the fix.
