# The safe restart, and catching up

The rule is in [replication/README.md](../replication/README.md). `SafeRestart` holds it with no I/O, and the
engine only filters votes and marks acknowledgements. The rule was first checked in a small model of Raft.
This entry records what that model left out: snapshots, pre-vote, changes of members, and second copies.

## Who keeps the log during a copy

| Option | |
| --- | --- |
| The leader keeps its log until the copy is done | Tens of gigabytes at 150 MB/s of load needs no bound on the leader's disk, and a failover starts it again |
| **The copier jumps to the commit index, and stores the log itself** | Converges however long it takes, whoever leads. Only the node being repaired needs the room. |

A node that has jumped has a log with no state under it. If its acknowledgements counted, two such nodes
could leave one disk holding the only state, so they do not count until the copy is in place.

## Additions to the rule

- **An empty node does not vote**, even once everybody has answered its roll call. Within the fault bound
  it is never needed, and beyond it the group stops and asks for `recover --force`.
- **Whom to call** is taken from the newest committed change of members in any report, plus any later
  change, since an old disk has an old list. A lone voter calls everybody in the trust file.
- **Every life gets a join entry**, even one that the roll call admitted. The first version named only
  those that were waiting, and a test with two copies of a node then let the first copy acknowledge after
  the second had run. This fences acknowledgements.
- **A candidate shows each voter that voter's last join.** Without it, a first copy that got its address
  back voted for a node that lacked what the second copy had confirmed, and five commands were lost in a
  scripted test. A join that the others committed is in every log that can win, so the candidate has it.
  It is remembered after the log is trimmed, but only in memory: keeping it on disk would change the
  anchor's format, and would still miss a copy that a roll call admitted just before a partition.
- **A forced recovery skips 10,000 terms**, so that a returning node can see that its committed entries
  are not the group's. MicroRaft would have taken them on trust.

## What the seeded runs found

`ChaosTest` runs the real engine with 3 to 8 voters through kills, old and empty disks, damage, cuts,
pauses, slow syncs, loss and changes of members, while it writes and reads. No run has lost a confirmed
command or read a stale one. Three kinds of run did not recover:

1. 12 of the first 40. The answer to a request for files was lost, and the copier waited out a timeout
   of 60 s, sized for a slow export. It now polls with short calls, and retries single chunks.
2. 1 of 2,500. A node jumped to the leader's commit index, and the leader was lost before the other
   follower learnt that index. That follower had the entries but would not apply them, so it could not
   give a copy, and without the copier there was no quorum to commit them again: a deadlock from one
   failure. The request for files now names the committed position, and the donor takes its word.
3. 2 of the next 5,000. A node held its own uncommitted removal, so it could not stand, and its log was
   the newest, so it would vote for nobody. A node is now sent its removal only once that is committed.

The second and third each have a scripted test, which failed before its fix. With all three fixed,
seeds 0 to 7,999 pass.

## Is the rule's test as strict as the model?

The test moves each message of a toy Raft by script, around the real rule. Its first version failed to
recover, because the toy did not pass terms on when it refused a vote.
The toy was corrected, and steps were added to three of the model's four schedules. The earlier version
was never committed, so the two could not be compared. Instead the test was compared with the model, and
the real rule was weakened in twelve ways to see which the test would notice.

- **The correction is right.** The model's refusals carry the term too, and so do the engine's.
- **Two of the longer schedules are sound.** The model wrote them against a one-round rule, so they need
  a second roll call to get the node admitted at all. One also repeats an election, which only adds a chance
  to fail.
- **The third had become empty.** The second round's reports were never delivered, so the node did not
  cast the vote that it was then meant to forget.
- **The search is smaller**: 3,000 seeds for each size against up to 25,000, with no aimed steps or partial
  appends. `ChaosTest` and `LostDiskTest` cover the leader's side, which the toy leaves out.

| Weakened rule | At first | Now |
| --- | --- | --- |
| one round; hears only n − q + 1; roll call not repeated | caught | caught |
| term not adopted; vote not spent | caught | caught |
| stands, or votes, below the floor; joins before the commit | caught | caught |
| no nonce | **missed**, though the model catches it | caught by a new schedule |
| joins on another life's entry; votes before admission; boot ids not compared | **missed** | caught by direct tests |

So it was not as strict as the model. Tests were added; no schedule, seed or limit was changed.
