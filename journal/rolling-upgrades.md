# Upgrades that roll, with a way back

## The problem

[Every upgrade stopped payments](upgrading-together.md), needed two parties at one moment, and had no way back. A plain rolling restart already cost next to nothing, so only the versions stood in the way.

## Options

| Option | Why not, or why |
| --- | --- |
| New nodes disguise new states for old ones, as in 0.2.0 | That was 300 lines in the code that decides whether a receipt is paid twice. |
| Replace the programs first, and then raise a version in each group's replicated state | It is what CockroachDB does, and was the plan. It needs a command in the lane and one in the ledger, and something else again for gateways. A raise also has to close every connection. |
| **Replace the programs first, and then raise a version in a file on each node** | Chosen. One class serves all three roles, and touches no state machine. |

A replicated version tells replicas where in the log a rule changes. But here a changed rule has always been a new command, so that old logs replay as they did. The command itself is that place, and only its proposer needs to know that it is allowed.

A greeting names the program, and not the version in use. So finishing closes no connection between new programs, and an old one is still known and named.

## The model

[The model](../runtime/model/rollout.py) searches every order of events for three replicas. A person swaps programs at any time, one disk may be emptied, and the command may die after any call.

| Design | The old program serves new bytes | A member stays behind |
| --- | --- | --- |
| `finish` raises each node in one step | **yes** | no |
| Two steps, and nobody refuses the old program | **on an emptied disk** | no |
| Two steps, and a node refuses it once finished | **on an emptied disk** | no |
| Two steps, refusing from the first, and nodes do not ask each other | no | **yes** |
| **The same, and they ask** | no | no |

- **One step is not enough.** The first node replicates a new command, the command dies, and a person takes the others back. So every disk is first kept for the new program.
- **The third row was the first design.** A replica that is kept and not yet finished passes new entries on to a replacement that was started on the old program.

The model has one group and no gateways. A gateway stores nothing new until it has finished itself, and an old one reaches no kept ledger. The payment side goes first, since a new gateway takes both versions of the log's frames, and an old one does not.

## On real processes

`scripts/build-later-release` makes a release with the next peer version, whose lanes store a command that this one cannot decode. `UpgradeTest` rolls it in, out and in, cuts `finish` short, kills both leaders around it, and wakes a gateway that slept through it.

`scripts/outage-figures roll` times the same under load. It has run only on four crowded cores, so no stall has been measured yet.

On 24 cores, `scripts/outage-figures roll` ran once at 3,000 a second. Forward, back and forward took 66 s, and `finish` ended among kills in second 88. None of 540,000 payouts was refused or wrong. The longest wait was 1.1 s, in the load's first second, and 0.9 s after that.

## Peers from before 0.4.0

Board nodes and watches greeted with version 1 in every release, so nothing showed their age. But each release hangs up on a version above its own. So a node now greets and answers those with 4, which 0.4.0 takes and no earlier release does.
That happens before TLS, so the refused node's own log says so, and `status` names it by its health.

That let these go: the ledger's two older forms of outcomes, the board's second way to pass on a watch's items, the canvass of a board with no amendments call, the guesses at what an old watch or log left unsaid, and four upgrade tests with three builds of old releases.

**A wrong guess:** that this would save 500 lines, many of them in `log`. It saved about 170, and none there. Nearly every mention of an older release in the log and the lane is about stored data, which must still open. The board's branches for its levels stay too, since `board audit` replays them.

## What is left

- Board nodes, watches and the index have no way back.
- A node with an empty disk starts in the earlier version until a peer tells it otherwise, [unless its deployment is new](a-new-deployment-is-finished.md).
- Nothing checks that a release keeps to [the rules](../runtime/README.md#changing-a-call-or-a-format). From the next release on, `UpgradeTest` should roll from this one.

## Checked independently

- **No decoder of stored bytes went.** But the deleted upgrade tests were the only ones that opened a whole deployment's older disks. Clusters of 0.1.0, 0.2.0, 0.2.1 and 0.3.0, with one replica a group, each passed through 0.4.0 to this release. Paid, unpaid and cancelled receipts kept their state, and the board's audit passed. `UpgradeTest` now does so from 0.1.0.
- **`scripts/outage-figures roll --rate 100`** rolled forward, back and forward, and finished among kills. All 34,000 payouts ended right. It had 1,278 `no_window` refusals and a stall of 5.9 s, on a machine with over five runnable threads for each core. So that run cannot show that a roll refuses nothing and stalls under 2 s.
