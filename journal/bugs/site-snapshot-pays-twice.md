# A shard and its watches went back together, and paid twice

**Found by** reading, as a limit. A tester then showed it at the first try, with `shard-and-witnesses-put-back-pay-twice`.

**Cause.** A grant left once two watches had its mark, and the board heard only every second. A snapshot of that last second looked like a power cut.

**Fix.** A grant also waits for a note at four board nodes. At first another party's watch stood in once those were 250 ms late, and the script paid twice again under load. Now nothing but a block does. [The decision](../grants-outlast-a-site.md) has the options, the cost and what is left.

**Test.** `SiteSnapshotTest`. Before the fix, the shard opened and granted again. `howeverLateTheNotesAreNothingIsGrantedTwice` and `aNewLeaderThatHasYetToReachTheBoardGrantsNothing` fail with the stand-in.
