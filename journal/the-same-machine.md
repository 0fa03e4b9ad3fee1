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

## Machines that have been replaced

A replica that is moved leaves a true record on its old machine, and a tenure can last for months. So move two replicas of three, cut the lane off from the board, and boot the old machines: they were a majority, and issued at once.
This was found by reading, and `RebootedLaneTest` then showed it. It needs neither a copied disk nor an identity: a replacement with an empty disk leaves the same record, and a machine that stays up keeps its restart mark.

The proof said "this machine held the tenure", and was taken to mean "the lane has no quorum without this machine". That holds only while a tenure has one set of machines.

| Option | Verdict |
| --- | --- |
| Tell the operator to erase old disks | A lost machine cannot be erased. |
| Have the board record each replica's machine | It needs a new format on the board, and does nothing for restart marks. |
| Issue only while a majority has lately been heard to hold the tenure | It closes the last gap below, but every change of leader would wait for a census, and a slow answer would stop payouts. |
| **A newcomer ends the tenure** | Chosen. The old record then names a tenure that the log has left, and an old log is behind the board. |

The new tenure is taken while the lane works. With the board out of reach it cannot be, so the lane stops issuing if its quorum needs the newcomer. A newcomer writes no proof until the board has the new tenure, or one more restart would make it look like an heir.

Without identities every rebooted replica is a newcomer, which costs one command and one write to the board.

## Followers that are still replaying

A replica compared its record with the tenure only once it had applied its log, so the lane [waited for a majority's replay](a-cold-leaders-cores.md). Now the leader's census names the tenure, and a follower of that very leader compares its record with that. It is the value that its own replay would reach.
Using the tenure in the follower's saved state needs no new field, but is wrong: the log may hold a later one, which this machine never had.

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
- The leader hears of a newcomer within 0.4 s. Receipts from that moment could be voided if, within it, the board were cut off and another replica were lost, and the two old machines then formed a lane with a copy of a third.
- A node cannot know that a file under `/run` was copied from a disk.
