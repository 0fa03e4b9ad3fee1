# An emptied replica counted as caught up before it had its objects

**Found by** the simulator, with seeds 910028 `--grow` and 910050 `--anew`.

**How it showed.** Each replica of a lane lost its disk in turn, once the last one served again. A volume of ids was then on no disk, and acknowledged payouts were never paid.

**Cause.** A replica served as soon as it had a peer's state, which only lists the objects. [An earlier fix](a-replica-is-ready-without-its-objects.md) chose to warn of that.

**Fix.** A copied state bears a note until `Gathering` has fetched every object that no store holds and a peer can give. Until then the replica does not serve, stand or count towards a commit, across restarts too. It asks stores and peers together, so stores that are down do not hold it up. A restart on the node's own state waits for nothing.

An object that every peer lacks is passed over. So is one that only a silent minority of the peers might have, after 30 s: otherwise one lost object and one dead node would keep a replica out for ever. `stores show` then still fails.

**Cost.** On an old log without stores, a lane has one replica fewer for hours after a disk is replaced. With dropped copies, each copy of a peer's state is followed by one small request for each object to every store and peer.

**Test.** `LostDiskTest.anEmptiedNodeCountsOnlyOnceItHasWhatLiesOutsideItsStateEvenIfItRestarts`, and the two tests of gathering in `UpkeepTest`. Both seeds pass, with the simulator unchanged.
