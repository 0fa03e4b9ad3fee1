# A replica that replayed its log could give a barred id a slot

**Found by** independent testing of the core under load and faults, by reading.

**How it showed.** In a unit test that forces the order; it was never seen on real processes. It takes a crash between the index's write and the lane's durable point, and a decision that raced its own cancellation. That replica would then differ from the others, and as leader could pay an id that was reported `barred`.

**Cause.** The store of ids may be ahead of the lane. On replay the bar was found in the store, so it was not put in memory. A later decision, whose look-up had missed the bar, is checked only against memory.

**Fix.** A bar that is found in the store is also put in memory.

**Cost.** None.

**Test.** `IdIndexTest.aBarThatTheStoreHasAheadOfTheLaneHoldsWhenItsCommandsAreAppliedAgain`.
