# After one lost entry, every later payment read `unknown` in statements

**Found by** independent testing of [the fix that caused it](lost-entry-stops-the-lane-for-good.md).

**How it showed.** The watches vouched again, and the command gave no outcome after the loss.

**Cause.** It asked a watch only about the windows in its census, which now ends at the loss.

**Fix.** It asks about all of its entries first, and then about those in the census.

**That was not enough.** A watch can prove nothing in the window with the loss, and refused any batch that touched it. So an account with an entry there still read `unknown` for the rest of its batch of 256.
An outcome names its leaf by hash and needs no proof, so the watch now speaks of every leaf that it holds there, and leaves out only a lost one.

**Cost.** One more call to a watch that is behind.

**Test.** `WitnessedStatementTest.aLostEntryMayBeAnyonesSoNoStatementIsCompleteThoughTheWatchGoesOn` and `onlyTheEntryThatAWatchHasGivenUpLacksItsOutcome`.
