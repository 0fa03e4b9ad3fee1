# Damage that every replica's writers met cost the bond

**Found by** a review of the project's records.

**How it showed.** One byte was flipped in a table of each replica's id index, and decisions went on. The next compaction met it, RocksDB refused every write, and all three
replicas left service for a copy that none could give. The open windows were never sealed.

**Cause.** One pipeline wrote the index and then the archive, and stopped both. A seal needs neither the id index nor the archive's own.

**Fix.** Such a store is *impaired*: it appends and seals, and makes nothing durable. It reports a shortage, so a lane whose quorum needs it seals everything and stops reserving, as
for a full disk. It leaves for a copy once a quorum of others has said that it is sound, or nothing is open and one peer is. With two of three damaged, the lane now
seals, copies and goes on.

**Not taken.** Turning RocksDB's `paranoid_checks` off. By its documentation the compaction would fail for ever, so in time the writes would stall, and the seals with them.

**Mended later.** The lane [stayed stopped](damaged-index-stops-the-lane.md) if every replica had the damage, and [damage met at opening](damage-at-opening-costs-the-bond.md) still cost the bond.

**Cost.** A damaged replica starts its copy up to half a second later. A replica's report has one more kind of shortage.

**Test.** `DamageTest`.
