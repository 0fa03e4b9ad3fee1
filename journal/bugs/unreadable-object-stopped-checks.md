# One object that a store could not read stopped all checks of that store

**Found by** reading the product against [what it relies on](../outside-assumptions-of-0.3.0.md).

**How it showed.** A store failed on one object, and lost a later one. The loss was never mended. The label, which the store did give, cleared the warning every 5 s.

**Cause.** Any error but "no such key" or a bad range was taken to mean that the whole store was down, so the walks waited at that object. But S3 answers 403 for ever for an object that it has archived, and a server may answer 500 for one that is corrupt.

**Fix.** An archived object counts as damaged, and is replaced. After any other error the node asks for a key that never exists. If the store answers that, the walk goes on, the object is tried again, and `stores show` names it. Deleting it there has it mended.

**Cost.** One small request after each failed check. Such an object is not replaced unasked, since a store that is only slow would then be sent everything again.

**Test.** `UpkeepTest.anObjectThatAStoreFailsToReadIsNamedAndHidesNoLaterLoss` and `S3StoreTest.anArchivedObjectIsOneToReplace`.
