# Old damage

## The problem

One flipped bit in a replica's `entries` file lay unread. Each other replica then had cause to repair itself, and copied that
file, since a copy was checked only against what the donor had read. All three ended with the bit. Each repeat of the old
decisions took the leader out of service for another copy, so the lane missed its seals and lost its bond, while `status` said that
nothing needed attention. Two mistakes met: a copy was trusted, and every failed read was treated as a replica that cannot work.

## Two kinds of damage

Applying, sealing and persisting read only the newest window and the counts. A failure there still stops the replica. Any other
failed read is a *flaw*: that read fails, and the replica goes on voting and sealing. A leader hands over at its first flaw, so that
repeats go to a sound replica. It does not at later ones, or a lane of flawed replicas would never keep a leader.

## Mending a flaw

| Option | |
| --- | --- |
| The donor checks its files before it offers them | It misses the network and the copier's disk, and an older release would not do it |
| Fetch the one bad record from a peer, and write it in place | By far the cheapest for a long history, and it mends replicas that are each damaged in another place. But it cannot mend RocksDB's files, so whole copies would still need their check. It was not built. |
| **Copy beside the working files, check everything, then swap** | One path for every kind of file. The node is out of service only for the swap. |

The check does not open the archive, since a second counts map would not fit in the heap of a full lane.

- A donor that knows of its flaw refuses, so replicas that all have it do not copy from one another. One that does not know costs a
  whole copy for each try, so the pause after a bad copy doubles, up to 6 hours.
- The log is not trimmed while a working node copies. The donor's state may be older than its own.
- A node with no working state takes a flawed copy once it has tried every peer. Refusing looked purer, but a lane whose
  replicas all have one bad bit could then never replace a disk, and the second lost disk would stop it.

## What remains

Replicas with flaws in different places [now mend each other](bugs/flawed-replicas-never-mend-each-other.md). Those with the same flaw stay as they are until a person mends one. Each serves what it
can read. The first advice was to restore a backup, which is wrong: the log seldom reaches back that far, so the node would copy a peer.
The `entries` files of replicas and watches proved to be the same byte for byte, so the manual has one written over the other. A repeat of a decision whose batch no leader can read gets `no_leader`. Damage that the writers meet on every replica at
once, such as in a RocksDB file that is being compacted, [no longer stops the lane for good](bugs/damaged-index-stops-the-lane.md).
