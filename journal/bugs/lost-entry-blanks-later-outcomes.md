# After one lost entry, every later payment read `unknown` in statements

**Found by** independent testing of [the fix that caused it](lost-entry-stops-the-lane-for-good.md).

**How it showed.** The watches vouched again, and the command gave no outcome after the loss.

**Cause.** It asked a watch only about the windows in its census, which now ends at the loss.

**Fix.** It asks about all of its entries first, and then about those in the census.

**What remains.** A watch cannot speak of the window with the loss. An account with an entry there still reads `unknown` for the later entries in the same batch of 256.

**Cost.** One more call to a watch that is behind.

**Test.** `WitnessedStatementTest.aLostEntryMayBeAnyonesSoNoStatementIsCompleteThoughTheWatchGoesOn`.
