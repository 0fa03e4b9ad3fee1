# A group whose disks were all behind changed its leader for nothing

**Found by** `SlowDiskTest.aGroupWhoseDisksAreAllSlowKeepsItsLeader`, once fewer heartbeats had shifted the order of its events.

**How it showed.** With syncs of up to 2 s on every disk, the leader called its own disk stalled and handed over. That adds several syncs to every wait. No answer was wrong.

**Cause.** A replica times how long its disk takes to catch up. With a backlog that is many syncs, here over 13 s. A follower whose next timing had just begun reported only its last single sync, of 1.3 s, so it seemed ten times quicker than the leader.

**Fix.** While a timing is open, a replica reports at least the length of the one before.

**Test.** That one, unchanged. It failed without the fix.
