# A decision that had waited long made every replica's loop read its disk

**Found by** reading the index of ids.

**How it showed.** A command says below which slot its ids were found free, and each replica checks the ids since then. Over 524,288 ids later, that took a read on the loop.
If the id had been taken meanwhile and its volume was only in a store, the replica reported damage. Every replica would do so at the same command.

**Cause.** Nothing bounded the time from a look-up to its command. A slow store or a long queue is enough, at 100,000 a second.

**Fix.** As the leader makes a command, it leaves out any decision whose look-up is over three quarters of a volume old, and looks it up again. A bar that old is not submitted, and its caller asks again.

**What remains.** Bars take no slot. After half a million of them in a paused lane, the loop still reads the index and local volumes, and any look-up passes as fresh. If one waits that long, its id is barred meanwhile, and that volume is only in a store, the replica reports damage.
A fix needs commands to date their look-ups by a count of ids, which is a new stored form. It has not been tried.

**Tests.** `StaleLookUpTest`. `IdIndexTest.aLookUpThatPassesAsFreshAfterManyBarsIsAppliedFromMemory` is expected to fail.
