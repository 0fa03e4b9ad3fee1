# An unclear part of a return was dropped once another was recorded

**Found by** independent testing of the bank connectors.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A person recorded one of two unclear halves, and `status` named neither. | One rise in the ledger ended every item. | It ends one, unless the total covers the others too. |
| Parts of 30 and 40 were recorded as 70. A third of 30 was never named. | The first two counted as running totals, which made 70 in all. | Amounts are running totals only if all rise, and nobody has recorded the sum of the first few. |

**Cost.** An item that a bank lists twice stays named after the true total is recorded, since it looks like a second part.

**Tests.** `PartsTest.recordingOneUnclearHalfLeavesTheOtherNamed` and `aThirdPartAfterTwoRisingOnesIsNamedEvenAfterARestart`.
