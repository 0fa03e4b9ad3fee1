# Damage that every log replica met as it opened its files cost the bond

**Found by** reading the fix for [a damaged index](damaged-index-on-every-replica.md).

**How it showed.** All replicas were killed under load, and one file of each was damaged. Each then waited for a copy that none could give, and the open windows were never sealed.

**Cause.** Opening was all or nothing, although a seal needs little of what is read then.

**Fix.**

| Damaged | Now |
| --- | --- |
| the index of ids, or one that has fallen back | The replica opens impaired, and seals. Replaying the log used to look ids up there, so each durable point now keeps the newest 32,768. |
| the counts, or the archive's index | Both are rebuilt from the entries. The manifest, which lived only in that index, has a spare. |
| the open window's entries, or the last window's row | The spare has a copy. |
| the board's mirrored records | They are fetched again. |
| older entries, in a file that is cut short or lost | They stay [a gap](cut-entries-cost-the-bond.md), until a peer or a watch fills it. |
| a segment's header | It is written anew. The records have their own checksums. |

An impaired replica also no longer leaves merely because it is not serving yet and one peer is, which after a restart would have taken two of three out.

**Not taken.** Opening at the durable point before the last. It cuts the files, and the Raft log may not reach back that far.

**What is open.** Damage to [every Raft log](damaged-raft-log-on-every-replica.md) is open only for the newest frames.

**Cost.** One more small file at each durable point, with up to a second's entries, and up to 512 KiB more in the marker. A single replica with damaged counts rebuilds them and is silent meanwhile, where it used to copy.

**Test.** `SalvageTest`, and `DamageTest.aLaneThatHasLostEveryIdIndexAndWhatCouldRebuildItSealsEveryReceiptAndStops` and `aLaneWhoseArchivesAreAllDamagedAsTheyOpenSealsAndGoesOn`.
