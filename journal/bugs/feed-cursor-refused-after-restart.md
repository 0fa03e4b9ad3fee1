# A true feed cursor got 400 after a restart

**Found by** independent testing of growth.

**How it showed.** After lanes were added, log nodes that started without the board called the feed's own cursor a bad request. A list's cursor had the same fault.

**Cause.** `Questions` judged a cursor by the lanes that its own node had heard of.

**Fix.** A cursor that names more lanes makes the node ask the first lane, which must cede before any other takes an id. It is false only if it counts events in a lane that has none. A count of zero for an unknown lane is dropped, since another node may know of a lane that has taken nothing yet.

**Cost.** One call for such a cursor.

**Test.** `AddedLanesTest`: `aNodeThatMissedTheStepTakesAnotherNodesCursorForTheFeed` and `aNodeThatMissedTheStepTakesAnotherNodesCursorForAList`.
