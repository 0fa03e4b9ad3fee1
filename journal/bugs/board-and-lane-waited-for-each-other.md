# After a full stop, the board and a lane could wait for each other

**Found by** reading, in independent testing of restarts and object stores.

**How it showed.** A board that waited for a lane gave that lane no record of its members. A lane needs that record to elect a leader if its trust file lists a silent node that is no member. On real processes both still waited after a minute, and only the board's 10 minutes would have ended that.

**Cause.** Every read needed a certificate under 1.5 s old, and a board that waits makes none.

**Fix.** A log node reads its record under the newest certificate, however old, once three other board nodes have shown that there is no later one.

**Cost.** None. Four board nodes must run this release for it to help.

**Test.** `FullStopTest.aBoardThatWaitsTellsALaneOfItsLastChangeOfMembers`. On real processes the lane now issues again, and nobody is convicted.
