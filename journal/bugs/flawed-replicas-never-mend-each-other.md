# Replicas that were damaged in different places never mended each other

**Found by** a review of the project's records.

**How it showed.** One byte was flipped in each replica's `entries`, each at another place. All three stayed damaged, and waited for a person.

**Cause.** The only repair was a whole copy, from a peer with no flaw at all.

**Fix.** A stream remembers where its reads have failed. If no whole copy has come after 10 s, the replica asks its peers in turn for the records from that position on, and writes
them over its bad ones. Positions are the stream's and not a file's, since replicas begin new files at different points. It then lends its files again.
A flaw in a RocksDB store still needs a whole copy, which a mended peer can now give.

**Cost.** One more call between replicas, `log.records`. A file with a second hard link is mended for both.

**Test.** `DamageTest.replicasWhoseHistoriesAreDamagedInDifferentPlacesMendEachOther` and `OldDamageTest.aNodeThatHasMendedItsOwnFilesLendsThemAgain`.
