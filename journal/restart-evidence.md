# Restarts use the evidence that they have

**The problem.** Five ways to lose confirmed data had been written off as beyond any fix, each with a test that showed it. In each, some node had held the evidence and thrown it away.

## A damaged last frame

It has the bytes of a torn write. Only a second record tells them apart.

| Option | Result |
| --- | --- |
| The restart mark, which names the last durable entry | Not taken. A reboot clears it. It also outlives a deliberate restore, which would then need a second force, and the board's marks already guard restores. |
| A second sync for each frame | Not built. It doubles the wait for the disk in every payment. |
| A small file beside the log, written after each sync and itself synced every 250 ms | Chosen. It is exact after a crash of the process, and goes with the log into any backup. |

A roll call waits if a majority's notes lie beyond every log. A node with no log counts towards that majority. One note alone must not stop a group: a leader's last entry may never have been confirmed.

**No fix is possible** for a frame that is destroyed on every replica that held it: its bytes are nowhere. The group then waits for a person. Nor for noticing it, if the power failed before the note was synced.
Any record that is not synced before the acknowledgement can be lost with the power, and the disks are then the same as after a torn write, on which a group must start by itself.

## Holes in different places

Each frame now says where the log ended before it: term, index and era. So good frames beyond a hole can be placed, and a leaderless replica fills its holes from its peers' logs and stray frames. A longer log is never less safe, since it is still the start of some leader's log, and nothing is acknowledged for it.

- A log used to go on at the next file after a hole. If every replica did so, none had a whole state, and none could lend one. It now goes on only if a summary shows that the state covers the hole.
- A seeded test then failed 7 times in 40. A file with a bad first frame broke the run of files, so all older ones were recycled as stale. It now keeps its place.
- A summary after every persist was tried again, and again put the commit of an empty term on disk. One is written only if there are new commands.

Frames of 0.2.1 and earlier have no such position, and are passed over or waited for as before.

## A twin that a roll call admitted

A roll call leaves no entry, but every voter answered it. From its second round on, the call carries a claim, which stands in for a join just after the newest log. Each voter syncs that before it answers, and shows it with its votes and its requests for votes.
A first copy that still thinks that it leads is deposed by the claim's term.

Recording the first round would let a stray second copy, which hears no answers, unseat the real node at the next election. Counting a new life's acknowledgements only once a majority holds its join was also considered: it fails a group that loses a node just after a cold start.

It costs one sync in each roll call. A disk that takes over 5 s answers from memory.

## Replaced replicas

Old disks of replaced replicas look like a whole group. Only something outside can tell them, so the board keeps the index of the last change of members, and no change finishes without it.

| Option | Result |
| --- | --- |
| A roll call always waits for the board | Not taken. The log starts before the board, and must be ready without it. |
| Compare by term and index, as Raft does | Not taken. An old group that once elects a leader has a later term. |
| Compare the change's index, and wait 1 s for the board | Chosen. It waits without limit if a listed node that it does not know is silent. |

A forced group may use that index again, so the record has a term too, and a force skips far past it.

**While the board is down too,** old disks with old trust files do form a group. That was first written off as a limit, and it answered reads from the past. But a group need not know that it is old, only that it does not know.
It now elects a leader and reports ready, which is all that the board waits for, and answers no caller until the board has spoken: [the bug](bugs/replaced-replicas-answer-from-the-past.md).

## States of two histories

Release 0.2.0 could leave a lost history's state under the group's log. A lane finds that at its next seal, which two replicas must agree on. A shard had no such check.

The leader of a shard that is so old appends a `Compare` entry. Each replica exports its state there, and digests which slots are spent or held. It serves once its digest matches a majority's, or that of a replica which has passed. That is noted with the state, and goes with its copies.
The files' bytes were not compared, since different releases store equal states differently. Having everybody copy the leader was not taken, since the leader may be the odd one.

It costs one read of every page, at the first start after the upgrade. Shards founded by 0.2.1 or later skip it.

## Disks too far apart

A log remembers 512 eras, and a disk that ended before those passed for an old copy of the same history. So one disk of a lost history could overrule a majority. A filter of all names ever used cannot say where each era ended, and a longer list only moves the limit.
Such disks now count as rivals. A newer majority outvotes them, and their state is replaced. They never outvote a newer disk, since they may be mere backups, so then all wait for a person.
