# A rebooted replica proves that it is the same machine

## The problem

After a power cut a lane waits until its oldest window is at its margin, about 12 s, [in case it is a copy](cloned-lane.md) of one that still runs. That alone rules out a stall of under 5 s.

No rule can remove the wait without a new fact. Take a lane that lost power, and a copy whose original is cut off from the board and still gives receipts. Disks and board are the same in both, so whatever the first does, the copy does too, and that voids receipts.

## Options

They were compared by reasoning.

| Option | Verdict |
| --- | --- |
| A short lease from the board | A cut of 2 s beside a copy would cost the bond, and a short pause of the board would stop receipts. |
| Issue in new windows, and seal the old ones later | The copy would reuse ids and ordinals. |
| A witness notes each round before its receipts leave | It is safer than today, but adds a synced round to every cash-out. |
| **Each replica shows that its machine held the tenure, and has rebooted since** | Chosen. It costs one small sync for each tenure. |

A replica that holds the tenure syncs a record of the tenure's word, its machine's identity, its place and the boot id. After a start it counts as what remains of the lane if only the boot id differs. A majority of such replicas, and of those whose memory still has the word, needs no wait. The board still refuses an old disk, and still picks one of two bidders.

## What the first design missed

It had no place in the record, and treated a proven reboot just as a word in memory. Each line below is now a case of `RebootedLaneTest`.

| Hole | Rule |
| --- | --- |
| Clones may all be given one identity. | Each identity counts once, and not at all if a replica that did not reboot has it too. |
| Such clones would each write the word to memory, restart, and then count three times. | A proven reboot writes nothing, to memory or to disk. So a second crash in the moment before the new tenure is won waits again. |
| "The old process is dead, because its kernel is" says nothing of its heir. Reboot the machines one at a time, so that the tenure stays. An old copy of each disk, started beside the running replica, then has the right machine and another boot id. | The record names the data directory and the peer address, which only one process on a machine can have. |
| A container may have a boot id of its own. | The kernel's is believed only in the machine's first namespace of processes. A container must be given its host's in a file. |

A file on a disk is refused as an identity, since a copy has it too. A bad file only makes the replica prove nothing, and say so: one that refused to start after a power cut could cost the bond.

It is off unless the operator declares a source, because some failover tools keep a machine's UUID on purpose, and they act just when a site is cut off.

## The real day had never met the wait

Its power cut killed the replicas and dropped their page cache, but left their restart marks in `/dev/shm`. So to the lane it was a crash of processes, which waits neither for a copy nor for every member. Earlier figures for that fault leave those waits out. It now hides the marks, and the plan says whether the machines have identities.

## Results

In simulated time, a lane of three with identities issues within 1.5 s of its start, where it waited for its margin. Thirty seeds of `scripts/simulate --identities` met 45 power cuts of a group or of everything, and broke no promise. That simulator runs no second lane, so the copies are raced only in `RebootedLaneTest`.

On real processes, a small real day had three replicas, 90 payouts a second and four crowded cores. It ran once each way, with made-up identities and an injected boot id. Neither run had a wrong answer or lost the bond.

| After the lane's power cut | Replicas ready, s | Longest wait of a cash-out, s |
| --- | --- | --- |
| no identities | 8.8 | 14.4 |
| identities | 7.5 | 10.1 |

The board ran on, so the start hid most of the wait. With identities the stall is the second without power, the start, and 1.6 s more. So the start is now what stands between a power cut and 5 s.

## What remains

- If most replicas are cloned, each with its own original's identity, directory and address, and the original is cut off from the board, the clones take over at once. Without identities the cut must last 12 s.
- A second container on the same host, with the same paths and address and the identity mounted, has the same place. With an old record from an earlier boot of the same tenure, it counts.
- A replica that was moved by copying its disk leaves a true record behind. If most replicas are moved within one tenure and their old machines boot again, those count. The board refuses them unless one's disk is as new as its last seal. This was found by reading.
- A node cannot know that a file under `/run` was copied from a disk.
