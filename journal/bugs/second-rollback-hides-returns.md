# After a second restore beside empty watches, later returns had no event

**Found by** independent testing of the operator's tools, on real processes.

**How it showed.** A shard was restored twice from one backup, and the watches' disks were lost the second time. A later payout came back, and the feed's last word stayed `paid`.

**Cause.** Changes were numbered from the generation, which only the watches' marks keep from repeating. The log's cursor was already past the new numbers.

**Fix.** The first number after a resumption also rises with the windows that the board had reserved, which no restore takes back. A window outweighs a million changes, and 16 windows outweigh a forgotten generation.

**What is left.** The numbers still repeat if the marks are lost and every lane stays paused from the one resumption to the next. The board's height would cover that, but an order to resume does not carry it, and an order without it would then lower the numbers.

**Cost.** None.

**Test.** `ReturnsTest.norDoesOneFromResumptionsThatEveryWatchHasForgotten`.
