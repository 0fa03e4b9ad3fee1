# A slow board sent a shard's lead round its replicas

**Found by** [running the flood of demands again](../floods-tried-again.md), on starved cores and a slow disk.

**How it showed.** In ten minutes the shard's leaders gave up the lead 26 times, and the lane's never. 21 times the log said:

```
16:56:06.283 ledger-0-1 Handing over to ledger-0-0, since the board reaches that replica and not this one.
16:56:23.899 ledger-0-0 This node leads its group
16:56:51.188 ledger-0-0 Handing over to ledger-0-4, since the board reaches that replica and not this one.
```

Nothing was cut off. Each of the first six moves left the shard without a leader for 4 to 18 s. Gateways answered `ledger_unreachable`, and engines sent their payouts again, which added to the load.

**Cause.** A leader took itself to be cut off if its mark was not recorded in 5 s, and a follower said that it reached the board if it could read. A write waits for its turn in a block, and a read does not.
The board was making under one block a second, and took ten marks in two minutes. So every leader failed its test, and every follower passed.

**Fix.** A leader that four board nodes still answer keeps the lead. It hands over after 30 s all the same, since those that answer may be liars.

**Wrong guess.** That collections outlasted the election timeout. The nodes' logs said otherwise.

**Test.** `BoardMarkTest.aBoardThatIsSlowToTakeMarksMovesNoLead` sees three leaders without the fix. On real processes, a lighter flood then still moved the lead for this reason four times in six minutes.

**Cost.** A leader that is partly cut off, and that lying nodes answer, hands over after 30 s in place of 5. Its shard then pays nothing for about 15 s.
