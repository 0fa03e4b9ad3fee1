# A new deployment starts in the newest version

## The problem

Release 0.6.0 is the first with two peer versions. Many of its fixes are new commands, which a node may propose only once its upgrade is finished.
A node learnt that from its disk or from a peer, so one with an empty disk started in the earlier version. In a new deployment every disk is empty. It would have run with all of 0.5.0's rules, until somebody finished an upgrade that had never begun.

## Options

None but the last was built.

| Option | Why not, or why |
| --- | --- |
| End the founding with `upgrade finish` | It needs every replica running, and both parties in turn. A deployment that forgets it pays with known holes. |
| A founding replica, which has the marker of a new group, starts finished | The founders of a lane that is added during an upgrade have that marker too. Gateways have none. |
| A field in the trust file | The fingerprint would not cover it, or its format would change. Every party would need the release to read the file. |
| `init join` marks each data directory | Packs carry no data, and a disk that is replaced loses the mark. |
| **`init join` leaves a file beside each node's settings** | Chosen. Packs carry it, it outlasts the disk, and a node that is added later gets it from its neighbours. |

The file names its version, so the next release ignores it and starts unfinished, as it must.
A node that finds it marks its disk as `upgrade finish` would, so 0.5.0 refuses that disk.

If one party joins with 0.5.0 and the other with 0.6.0, the newer nodes refuse the older, and `status` names those. The late party upgrades and runs `upgrade finish`.

## The default in a process

`SameRelease` now starts at the newest version, and a node lowers it as it reads its disk. So the rigs and the simulator, which read no disk, run the rules that users will.

## What is left

In an upgraded deployment, a node with an empty disk still uses the earlier version until a peer tells it otherwise. It asks one each second.

`RolloutTest` has the three cases. `UpgradeTest` rolls a running cluster of 0.5.0 to this release, back and forward again, and then finishes.
