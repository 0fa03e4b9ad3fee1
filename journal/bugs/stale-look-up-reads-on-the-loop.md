# A decision that had waited long made every replica's loop read its disk

**Found by** reading the index of ids.

**How it showed.** A command says below which slot its ids were found free, and each replica checks the ids since then. Over 524,288 ids later, that took a read on the loop.
If the id had been taken meanwhile and its volume was only in a store, the replica reported damage. Every replica would do so at the same command.

**Cause.** Nothing bounded the time from a look-up to its command. A slow store or a long queue is enough, at 100,000 a second.

**Fix.** As the leader makes a command, it leaves out any decision whose look-up is over three quarters of a volume old, and looks it up again. A bar that old is not submitted, and its caller asks again.

**The first fix missed bars,** which take no slot. After half a million of them in an idle lane, any look-up passed as fresh, and the loop read the disk for each.
The guess was that this needed a new stored form. It did not: the leader also dates a look-up by a count of bars, in memory alone. And a replica reads what its memory lacks before it applies the command, off the loop, from a store if need be.

**What remains.** If that read fails, the replica reports damage. The leader has just checked the same ids, so that takes a false match of a fingerprint while no copy of its volume can be had.

**Cost.** In that state each command waits for one read on another thread.

**Tests.** `StaleLookUpTest`, `ColdIdsTest.aBarWhoseLookUpIsOlderThanMemoryWaitsForTheStoreAndIsNoDamage`, and the two of many bars in `IdIndexTest`.
