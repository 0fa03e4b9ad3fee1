# A journal of ids that was cut short everywhere stayed so, and stopped every cancellation of a free id

**Found by** cutting the journal's files on all three replicas of a running cluster.

**How it showed.** The lane went on paying, but its index had no spare. If the index was lost too, the lane stayed stopped, though the watches held the whole journal.
A watch keeps its copy with no gap, so it could not pass the hole, and `barred`, which waits for that copy, got 503 for good.

**Cause.** Mending asked watches only for entries. And nothing said what a lane should do about a part that nobody has.

**Fix.** There are three rules.

- A watch is one more source of the journal. A piece must decrypt under the lane's key for that place, and agree with every sound record that it overlaps.
- A journal that nobody can mend is given up. The leader, if its index is sound, has every replica begin a new one and export its index again. Watches get empty pieces in place of the lost ones,
  so their copies go on, and a backup from before the hole is refused when it tries to catch up.
- A journal that is as old as its lane rebuilds the index with no export, so a lane survives the loss of both folders.

**A trap.** A genuine piece need not be this lane's own. A lane that has caught up tells the same windows in other pieces than its watches hold, and a join of the two accounts could skip ids.
So each durable point keeps a running checksum of all events, and a rebuild that does not arrive at it is refused.

**What remains.** If the index is lost everywhere together with pieces that no watch had copied, nobody knows those ids, and the lane stays stopped.

**Test.** `JournalRefillTest`.
