# A cursor from before a restore that lost events skipped new ones

**Found by** independent testing of the operator's tools, by reading.

**How it showed.** In the log's rig, a cursor that counted two lost events got 400 at first, and then passed over the next two.

**Cause.** A cursor was only a count.

**Fix.** It also has the date of its last event. If the lane's event of that number has another, the feed goes back to where the two histories can have parted.
Dates never fall, so a binary search finds that. A hash would have shown the difference too, but left only the feed's start to go back to.

**Cost.** Longer cursors, and some repeated events after such a restore. A cursor of an earlier release is taken as it is.

**What remains.** Both feeds rely on a restored group's clocks being past the dates of what it lost.

**Test.** `RestoredLaneTest.aCursorFromALostHistorySkipsNoEventOfTheNewOne`, which makes up the lost cursor.
