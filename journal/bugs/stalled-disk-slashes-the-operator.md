# A leader with a stalled disk kept the lead, and the lane missed its seals

**Found by** independent testing with disk faults.

**How it showed.** The leader went on committing on its followers' syncs until 64 MiB were unsynced. It then took no command, and the honest operator was convicted.

**Cause.** The rule for slow leaders acts only under a load that was carried before, and a leader that refuses everything has none.

**Fix.** `Placement` has one test of fitness: no sync owed for over 2 s, and no objection from the role. Each voter's reading carries it. An unfit leader hands over to a fit voter, and stays if there is none. No rule picks an unfit successor, and `status` shows the reason. `WindowKeeper` no longer repeats a refused command in a tight loop, which had saved the bond by accident.

**Cost.** The reading between replicas has new fields.

**Test.** `FitnessTest`.
