# A journal of ids

## The problem

A lane's ids, bars and payouts were in one RocksDB store and nowhere else. If it [opened on no replica](bugs/damaged-index-stops-the-lane.md), or the lane was [forced back](bugs/forced-lane-never-issues-again.md) onto old disks,
the lane could never issue again. Both entries said that no fix was possible. But every command carries the ids' hashes, and they were only thrown away with the Raft log. History is also meant to move to object stores,
so what keeps them should be cut at windows, and be alike on every replica.

## What is written

| Option | Why not, or why |
| --- | --- |
| Keep the Raft log for ever | It repeats every body, which is about 300 bytes a decision, and its indexes do not survive a forced recovery. |
| Log the index's writes | Replicas flush at different moments, so no two logs would be alike, and a page of the book would be written again for each note. |
| Put the ids in the sealed leaves | It changes a public format, and ids can be guessed. |
| **Events that follow from the commands** | Chosen. Batches of ids, bars, the book's commands, cessions, terms and tenures, with nothing that the archive has. |

A replicated command begins the journal, so its positions agree on all replicas, and they mend each other's records as they do the archive's. A piece ends with its window, after a bar, cession or tenure, or at 64 KiB.
Its encryption is deterministic, so each piece is one immutable object, named by window and part. In a run of three replicas the files had one SHA-256.

One trap was found by reading. A bar's event first listed the ids that it barred. A replica that applies the command again after a crash finds them barred already, and would have listed none. So the event lists the command's ids, and a rebuild bars those that have no slot.

## The ids from before

An old index is exported once. Doing that at one agreed command would make the exports alike, but would hold up the writer, and so the seals, for as long as a scan takes. Instead each replica scans one snapshot in the background, at any moment after
its journal began. That is enough, since the index may already be ahead of the lane after any crash, and every event can be applied twice. The size is recorded last, so a crash only repeats the scan. The same path replaces an export that the scrub finds damaged.

A rebuild first reads the export and the whole journal, and only then deletes the old index. It runs beside an impaired store, which goes on answering demands. It writes ids in random order, which [costs about 5 µs each](id-index.md), so a billion would take over an hour. That was not measured.

## The copy

The watches hold it, since they already hold the entries and need no trust. They have no peer port, so they pull over HTTP, and the log reads a piece back before it answers `barred`.

Old disks and clones must not write over the copy. So a replica offers a sealed window only once it has closed it, and the unsealed one only while the board's tenure is its own. A watch replaces only the unsealed window.

The wait before `barred` turned out not to be what makes a restore safe. A lane that lacks a window or the newest tenure is refused by the board, and a lane at rest takes a tenure for each bar. So a copy that lacks a bar stops the lane
in any case. The wait makes sure that a bar, once reported, never leaves the lane in that state.

## Catching up

| Option | Why not, or why |
| --- | --- |
| A command that builds a new state offline | It needs a new Raft group, and a step on every replica. |
| **The leader replays the copy as commands** | Chosen. Bars, notes and cessions are their ordinary commands. Only two are new: one puts a batch back, and one adopts a tenure. |

Each batch carries a check of its leaves, so ids from another history are not joined to the sealed entries. The lane's own entries and seals must be the board's. A window is closed only after all else of it is applied, so a new leader just starts that window again.

A stray clone cannot tell a paused lane from a lost one. So a lane that catches up pauses itself, and only a person's `resume` lets it take the next tenure.

A lane that was lost with windows open cannot catch up, and [no rule could let it](bugs/forced-lane-never-issues-again.md) unless each receipt waited for the copy. That would put a watch's sync on every payment's path. It was not built.

## What it costs

On one core of a shared machine, over 1.2 million decisions to 20 banks, without outcomes. Times are processor time, the worst of three runs.

| Decisions in a batch | Bytes a decision, on a replica | To write it, off the replica's loop | To read and encrypt it, for each watch |
| --- | --- | --- | --- |
| 1 | 90 | 0.34 µs | 0.17 µs |
| 13 | 57 | 0.25 µs | 0.10 µs |
| 256 | 50 | 0.19 µs | 0.14 µs |

A cluster that took 30,000 single payouts had **63 bytes a decision**, outcomes included, on each replica and each watch. Of those, 32 are the locked key and 16 the id. Each durable point syncs two more files. An upgraded lane keeps its old index twice.

In that cluster, at 500 a second on four cores, all three replicas were killed, their indexes deleted, and their entries cut to a quarter. The lane had its indexes back about 7 s after its replicas were up, and its entries 10 s later.
All 30,000 answers were right, and no bond was lost.

## Later: a journal that does not grow

With [ids in volumes](ids-at-any-age.md), a replica still stored each id twice and each locked key twice: 63 bytes a decision in the journal, and 41 in the book. Both were on its own disk, which is 15 TB after ten years.

| Option | Bytes a decision for ids, keys and journal, by arithmetic | Verdict |
| --- | --- | --- |
| Move closed pieces into objects | 126, of which 47 are local | It bounds the journal's disk, and saves nothing. Taken for the watches. |
| Make closed pieces the exact index, and the home of the keys | about 60 | Reasoned, not built. Nothing would be a spare of anything, old ids have no pieces, and a hole that is [given up](bugs/journal-is-not-refilled-from-a-watch.md) would lose ids. |
| **Pack the keys into objects, export the index again as it grows, and drop the pieces before the export** | 56, of which 7 are local | Chosen. The volumes and the packed keys are the journal's closed part. |

The export names the objects, so it is only as large as the book's pages and events. The next one waits for as many bytes of journal as the last one had, so exporting never costs more than one byte for each byte of journal.
An index is now cut back to the durable point as it opens, so a bar's event lists just the ids that it barred, and the trap above is gone.

Keys are packed in blocks of about 1,000 decisions. A stub of each block stays in the index, with each slot's bank in a few bits, because lists of payouts are made on the index's writer, which must not wait for a store.

Dropping must not undo the refill from a watch. So the note of what was dropped lies beside the export. If both are lost, or a rebuild finds the export damaged, the dropped pieces count as missing again and come back.

A watch could drop old pieces too, and would then store about 170 bytes a decision in place of over 220. But a lane whose newest backup is older than that point would never issue again, so it keeps them.

## Not done

- If every replica loses its journal's folder, each refills all of history from a watch before it drops it again, and bars wait meanwhile.
- The export is not copied to the watches, so a backup must be no older than the journal.
- A lane on old disks may take news of its payouts from the ledger before it has caught up. Its feed then numbers those events otherwise than the lost one did.
