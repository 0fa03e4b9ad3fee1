# Entries that are lost in an object

## The problem

Nearly all of a lane's history lies in objects, and a [write-off](writing-off-an-entry.md) knew only the recent files. An object was mended only from a whole copy with the same hash.
So one bad page on every replica could [cost 128 bonds](bugs/packed-loss-takes-a-bond-for-each-entry.md), and after any write-off [no watch could refill an object](bugs/watches-refill-nothing-after-a-write-off.md).

## The rule

**One pass puts a bad object together block by block, and what it cannot get is what is lost.** The background mending and the survey both run it (`ObjectRepair`), so they cannot disagree.
Only an answer counts as lacking a block. A silent store or replica makes the survey wait, and a silent watch is reported.

## Choices

**Which objects to look at.** All of them would take months at the design size.

| Option | Verdict |
| --- | --- |
| The windows that the board's missed demands name | A demand for an account's entry names no window. |
| Those that the upkeep fails on | It is forgotten at a restart, and the scrub may not have come by. |
| **Those, and each in which a read has failed, noted in the index** | Chosen. A missed demand has failed on every replica for ten minutes. One replica's note is enough, since its pass asks all the others. |

**A lost block's proofs.** A stand-in block has no entries, and takes its leaves from receipts and its upper hashes from the record. The search used to need every leaf of a window. It now starts from the paths of the sound blocks, so a missing receipt spoils its own block, and at most the lost ones beside it.
The sound tiles and the head of a damaged block are not salvaged. That would narrow a loss from 128 entries to 32 or 64, but its links could not be checked, and replicas could salvage different parts.

**The object afterwards.** It never has a sound copy again, so no empty replica could fetch it, no backup would pass, and `status` would name it for ever.

| Option | Verdict |
| --- | --- |
| Teach the upkeep, the stores and the backup which ranges to ignore | Each checks by the object's hash, which is also its key. |
| **Make it again with zeros in the lost blocks, under a new hash** | Chosen. No offset moves, and every replica makes the same bytes. Reads try the former copies too, which are never deleted. |

The list of objects gets the new hash in place, since a backup reads it without the record.

**A watch's entries.** Its links fall short once it has gone past a loss. The block is first tried with them, and then with links that `LinkSearch` finds in the log's own history. The digest decides, so the watch is not trusted.
A link can lead into a block that the same pass has just made, so reads also look in the unfinished file. The search had to be kept out of the bad block itself, where it would wait for ever.

**The search for cut chains** read every entry after the loss, which is seconds for a recent one and days for an old one. With every leaf proven, the leaves name the accounts, and it skips that.

## Costs and limits

- The two new lines cannot be read by 0.5.0, so an object is written off only after `upgrade finish`. The mending needs no finish.
- A lost object is read again after 2 s, and then at doubling pauses of up to 5 minutes, until it is mended or written off.
- Without every receipt, the search still reads all later history, and `bond post` waits for it.
- A block that had an entry written off before it was packed cannot be refilled from a watch. If it goes bad, it is written off whole.
- A watch does not mend its own objects by block. It copies the lane afresh.

On real processes, the write-off of one block with 128 receipts took 5 s.
