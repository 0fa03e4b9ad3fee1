# A watch forgot a lost entry's shown leaf, and no statement was complete again

**Found by** independent testing of the board.

**How it showed.** A watch restarted between `demand` and `watch clear`, or later lost its mirror. Every statement of the lane then said for good that a watch was behind.

**Cause.** A watch learned a leaf only while its demand was open, and kept it in memory. No server gave a leaf without its entry.

**Fix.** The log replica that answers such a demand keeps the leaf in `index/` (`ShownLeaves`), and serves it with its proof. A watch asks every source for the leaf before it goes without, and a watch that has passed the loss gives it too.

**Limit.** A replica whose `index/` is made anew lacks the leaf until `demand` is run again, which the board hears anew after an hour.

**Cost.** One more request to each source for each entry that is given up.

**Tests.** `LostEntryTest.aLeafWhoseDemandTheWatchNeverSawIsTakenFromASource`, and `BesideALostEntryTest` for the log.
