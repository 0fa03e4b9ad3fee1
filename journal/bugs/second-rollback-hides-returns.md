# After a second restore beside empty watches, later returns had no event

**Found by** independent testing of the operator's tools, on real processes.

**How it showed.** A shard was restored twice from one backup, and the watches' disks were lost the second time. A later payout came back, and the feed's last word stayed `paid`.

**Cause.** Changes were numbered from the generation, which only the watches' marks keep from repeating. The log's cursor was already past the new numbers.

**Fix.** `doubts resume` gives the board's height, which no restore takes back, and the new generation is at least that. The first fix counted the reserved windows, which stand still while the log is paused. They still count, for an order that gives no height.

**Cost.** A field in the order and in its command.

**Test.** `ReturnsTest.norDoesOneFromResumptionsThatEveryWatchHasForgotten`.
