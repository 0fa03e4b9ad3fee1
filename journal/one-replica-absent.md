# A lane of five goes on with one replica absent

## The problem

After a power cut, the [roll call](safe-restart.md) waited for every voter. So one machine that failed to boot cost the bond, unless a person forced a recovery within about 26 s.
A slow one held up every payout: on separate machines, one took 13 s to start where the first took 3.4 s.

## Options

| Option | Verdict |
| --- | --- |
| Any majority, once the board has checked its disks | A commit may be on only one of three. That disk, restored from its last second, is as new as the board and still lacks a receipt. |
| Force a recovery by a timer | It gives up whatever the absent node holds, and leaves that node free to go on leading. |
| **All but one, of five or more** | Chosen. Four hold every commit twice, so one old disk among them loses nothing. |
| The same for shards | Not built. A shard has no bond to save, and a second old disk there pays twice. |

## The absent node may be running

The first guess was that it is enough to take the newest of four logs. But the absent node may be a leader that is only cut off, and that holds an acknowledgement which the old disk has forgotten.
One more, from a node that has already answered the roll call, commits an entry that the other three lack. A forgotten vote gives two leaders in the same way.

So the caller names a **fence**, 100 terms beyond any that was reported, and is admitted only once each of the others has answered from that term. That is the roll call's second round, so it costs one sync and no message.
One term would stop the leader. The others are for a candidate whose term only the old disk had heard of. It gains a term only by a majority's pre-vote, so 100 unheard of is no practical case, though nothing proves that.

## When

Going on withstands one old disk, where waiting withstands two. So it must not become the usual path for disks of which nothing is known.

| The four | Wait for the fifth |
| --- | --- |
| each has [rebooted on its own machine](the-same-machine.md), or has its restart mark | 1 s |
| otherwise | until a window is at its margin, which leaves 15 s to seal. A lane with no open window waits for ever, as before. |
| one has an empty disk, or a log that damage has cut short of the others' | for ever, since that would be the one old disk |
| one has served since its process started | for ever. It would vouch for three copies, and the group would need no new tenure. |

The margin is in board time. So after a stop of everything, with no identities, the lane waits out the board's ten minutes first.

The four have started cold, so the lane takes a new [tenure](cloned-lane.md), and the board refuses disks that lack a seal, a reservation or a tenure. The watches are not asked. They hold no entry of an open window, which is all that the board does not cover.

## The model

`ShortRoundTest` runs the real rule in the toy Raft, before the engine was given it. There every node is always willing, even one that is running, and the search aims at the disks that have just answered.

| Rule | Schedules of 3,000 that broke it |
| --- | --- |
| as built | none, and none of 50,000 |
| no fence | 89 |
| the fence is reported but not kept | 22 |
| a fence of one term | none; a scripted schedule does |
| a bare majority | 43 |
| as built, with two old disks | 75 |

The first two versions of the search each missed one of these, so they had shown little. `ChaosTest` runs the engine through the same power cuts, and `AbsentReplicaTest` runs real processes.

## What remains

- Two old disks among the four can lose a receipt, if the absent node was its only other holder. The lane now [asks the ledger](asking-the-ledger-after-a-short-round.md), which knows of those that have reached a bank.
- A group of which some replicas ran on, and which has lost its majority, still waits for every member.
- The newest log must lead. If the replica that has it answers the roll call and is then slow to open its state, the others wait for it.

## Checked independently

`AbsentVoterTest` cuts the power under load while the newest commands have only three holders. One stays away, dead, paused or running, and another is restored to before them. The four open slowly, differ in what they allow, and may end again during the roll call. The absent one returns at any moment, at first to only two of them.
In 100 seeds of three cuts each, nothing confirmed was lost, and the four went on alone. `ColdStartTest` shows that replicas whose stores are still opening neither vote nor acknowledge.

`AbsentReplicaTest` also passed once at 3,000 payouts a second, on eight cores (`-Dtallyway.absent.rate=3000`).
