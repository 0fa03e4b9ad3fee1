# Work that gave up early, or guessed

These faults were found by reading, but for the last. Each now has a test.

| Fault | Fix | What else was weighed |
| --- | --- | --- |
| The scrub left a stream at its first bad record. Behind a record that nobody can mend, later damage went unseen until no peer had a copy either. | It searches for the next sound record, and passes a lost file at once. A record's checksum covers its position, so garbage does not pass. The journal's scrub goes on too. | Going on at the next tile suits only the entries' stream. A plain read at each position lets garbage claim a length of hundreds of megabytes, so lengths over 4 MiB are not tried. |
| A recount that had not heard the board rebuilt 150 deadlines of past counts. Complaints can keep a seal in reach for longer, and a demand that named it would cost an honest bond. | A lost index is filled only once the board is heard, unless no window is old enough to matter. | Making the whole recount wait could lose the bond: after a full stop the board waits for the lane, and the lane for its counts. So lost counts are rebuilt at once, and the entries are then read a second time. |
| Over 1,024 missed ranges that a watch could not place stopped it from listing any account's convictions. | It fetches windows that are only in a store, and asks its other process about that one's lanes. It holds no lock meanwhile. | Listing only the first few would hide the range that holds an account's entry. A range with an unknown leaf stays unplaced, but then no statement is complete anyway. |
| A node believed `X-Forwarded-For` from loopback. A proxy that does not add the header passes on the caller's own, so one caller could take many turns. | Only `behind_proxy` makes it believed. | Nothing in a request shows who wrote the header. |
| Seed 970024 with `--liar` delayed a demand by 10.5 s. A sender has one call out at a time, and waited 2 s for each dead node. | A list of up to 16 demands also goes to the next node after 400 ms. Over 120 seeds, a trial of that cut the longest wait to 4.1 s and the median from 0.52 to 0.29 s. | Having a leader guard its own items gave 3.7 s and 0.35 s, which is no clear gain. Long lists keep their 2 s, or a busy board would get each seven times. |

**Tests.** `ScrubTest`, `CountsRepairTest.aLostIndexWaitsForTheBoardAndDropsNoCountThatCanBeNamed`, two in `ColdMirrorTest`, `PublicSharesTest.aCallerCanNameItselfOnlyToANodeThatIsToldOfAProxy` and `ShortDemandTest`.
