# A shard pays again if its watches go back to snapshots together with it

**Open: no fix is possible among the nodes that witness.** Found by reading the design of [the rollback guard](old-ledger-unwitnessed.md).

**How it shows.** Snapshots are taken of a shard and of every pinned watch. A receipt is paid. All are put back, and the receipt is granted again.

**Why no fix.** Take two runs. In one, all these machines lose power at the moment of the snapshots, and start later. In the other they go on, pay, and are put back. Every disk that they read is the same in both. The first must serve, since a power cut may cost only time, so the second does too.

Only a machine outside the snapshots can tell the runs apart, and only if every grant waited for it. That is what a pinned watch is, so one more witness only moves the question to its disk. The board cannot be that machine: a block takes 50 ms or more and has little room, and payments must go on for a while without it. A mark posted there now and then would shorten the window and not close it. Gateways keep no data, the log is not trusted, and not every bank can be asked about a reference.

**What helps.** A pinned watch in another party's hands, whose disk the payment side cannot put back. `tallyway restore` never brings marks back.

**Test.** `RollbackTest.aShardThatGoesBackToSnapshotsWithAllOfItsWatchesGrantsNothingAgain`, which is expected to fail.
