# A cancellation just as the last watch stopped held up its lane's facts

**Found by** a tester of [the fix for uncopied orders](order-confirmed-with-no-copy.md). It killed the watches and at once cancelled a payout. A later return was then in no feed until a watch was back.

**Cause.** Facts are listed in order, so a cancellation that no watch has must get no number. The leader chose between two commands, by what it knew when it proposed one. If the watches seemed to keep up, it closed every fact, also one that was applied just before that command. It did so on purpose after one round of waiting, so that orders without end would starve no cancellation.

**Fix.** The leader only says how many links are copied, and each replica decides as it applies that. Cancellations that must wait form a batch, which remembers the length of the chain. They are numbered once that much is copied, whatever has come since. So no clock and no guess is left, and a listing need not ask about copies again.

**Cost.** The batch is stored after the open facts, only after `upgrade finish`.

**Tests.** `UncopiedOrdersTest.alsoOneThatComesJustAsTheWatchesStop` and `ordersWithoutEndKeepNoCopiedCancellationWaiting`. Both fail without the fix.
