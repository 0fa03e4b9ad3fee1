# Resuming after a restart

The rule is in [replication/README.md](../replication/README.md#the-safe-restart). This is why it has a third way in.

## The problem

One replica of three is down. A second is killed, and its service manager starts it a second later on the same disk.
A join needs a majority without the joiner, and a roll call needs everybody, so it waited for the third. Nothing was
lost and a majority was running, yet the lane missed its seals and the bond went. Five replicas did the same after
the loss of a site.

The node has two things to show: that its disk holds all that its last life promised, and that no other copy of it
has promised anything since.

## Is the disk current?

| Option | |
| --- | --- |
| A "clean stop" flag in the data directory | A backup holds it too, and a kill never writes it |
| A second file on the disk, outside the data directory | It needs a second sync for each acknowledgement, and a snapshot of the machine restores both |
| The peers remember what it acknowledged | Only the leader knows, and the leader may be the one that is down |
| **A mapped page in tmpfs** | Five stores after each sync, and no system call. No backup holds it. |

The mark was first meant to hold the machine's boot id, so that it could lie in any directory. But a container's
`/tmp` is copied with its image, under the same boot id. So only tmpfs is taken, and that needs no boot id. The vote is
left out as well: a resumed node casts none in the mark's term.

A node that a join has just admitted may not have synced that entry yet, and one that a roll call admitted may be below
its floor. Its disk is then not current, whatever it last acknowledged, so it has no mark until it gets there.

## Has another copy run?

A mark alone loses a receipt. Stop C, and start it on a new machine. The leader A confirms a command with that copy
while B lags. Both die, and C is started on its old machine, where mark and disk agree. B and C elect a leader without
the command. The operator did nothing that the manual forbids.

| Option | |
| --- | --- |
| Look for the other copy's join in the peers' logs | A roll call admits without an entry, and logs are trimmed |
| Peers keep what they have seen in their own marks, and a majority of restarted nodes vouch for one another | It would also cover a majority that is killed at once. But see below. |
| **Only a peer that has run without a break is a witness** | Needs nothing stored |

Every admission is seen by a majority of the others: all of them answer a roll call, and a majority stores a join. So if a
majority, counting the node, has run since it last met this node and has seen no other copy, there was none. The argument does not
use the bound on lost disks. A witness that skips entries, or that must be admitted again itself, forgets everybody. Its log
must name the same voters as the node's, or a removed member that missed its removal would count.

A restarting node calls the roll and gets a join too, and these must not look like another copy's. A new kind of roll call
would have needed to know each peer's release. Instead the top 32 bits of every boot id and nonce name the lineage, which a
life inherits with a mark that fits. To an older release they are random as before, and its own look like a stranger's,
which is the safe side. The price is that two lineages agree by chance once in 2^32.

**Why restarted nodes cannot vouch for one another.** P and Q are stopped, and both are started on new machines, from copies
of their disks. The new Q answers the new P's roll call, and is never admitted itself. A confirms a command with the new P, and
dies. Both old machines are started again. Only P's disk lacks anything, which is within the bound, and neither mark knows of
a copy. They cannot tell this from having been killed together. So a majority that restarts at once still waits for everybody.

## After a reboot

The same cannot be had. Take two histories of A, B and C, in each of which B is cut off, A then dies, and C reboots.

1. A confirms nothing more after the cut.
2. A confirms a receipt with C. C's machine is then restored from a snapshot that was taken at the cut.

B and C have the same disks and the same memories in both. To go on in the first is to sign the slot again in the second.
Only a counter that no restore turns back would tell them apart, and it would have to be written for each acknowledgement.
A TPM's is too slow for that, and another machine is one more replica. Five replicas are the answer to a reboot beside a loss.

## How it was searched

`ResumeTest` drives the real `SafeRestart` and `Witness` in the toy Raft, with killed processes, old disks under a live mark,
reboots, moves to another machine and back, and late messages. `ChaosTest` does the same to the real engine, with changes of members.

| Weakened rule | Scripted schedule | First search | With one aimed step |
| --- | --- | --- | --- |
| The disk is not compared with the mark | caught | caught | caught |
| No witnesses | caught | caught | caught |
| A witness ignores roll calls | caught | **missed** in 3,000 seeds | caught |
| A witness ignores joins | caught | **missed** in 3,000 seeds | caught |

The aimed step lets a replacement in, has it confirm something, and brings the first machine back. Chance alone seldom
lined those up. The whole rule passes 100,000 seeds for each of 3, 4, 5 and 7 voters, and the engine 1,500 seeds.

On real processes, the promise check's `restart-beside-loss` killed each node of a bare majority in turn, at 200 decisions a second on 8
shared cores. The longest wait was 3.2 s for a lane and 1.8 s for a shard, with the start of the process, and no seal was late.
