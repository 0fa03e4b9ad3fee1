# `stores show` passed a restored lane that had not caught up

**Found by** independent testing of [the fix before it](stores-show-passed-unchecked-places.md).

**How it showed.** It exited 0 by the backup's plan, while both real stores were empty.

**Cause.** A replica reported once it was current within its group, though the whole group was behind.

**Fix.** It reports on no place until its lane is whole.

**Test.** `RestoredLaneTest.aLaneThatIsBehindReportsOnNoPlaceOfItsObjects`.

**Cost.** After a start, `stores show` cannot tell until the lane has heard the board.
