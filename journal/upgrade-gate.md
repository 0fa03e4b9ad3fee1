# A replica leaves older data alone until its group has come

## The problem

The manual moved `/opt/tallyway` when a release was installed, and systemd restarts a node from that link. So a crash or reboot before the upgrade's pause started the new release. Its peers refused it, but it had already written new records. 0.3.0 then stopped with "format version 69 is unknown" in the ledger, and "there are bytes after the end" in the log. The replica could serve on neither release, and `status` blamed the sound nodes.

## Options

| Option | Fault |
| --- | --- |
| Only move the link later. | Done, but a note protects nobody whose image or package is replaced by a tool. |
| Have each store put off its migration until the replica has joined. | Every store, now and in each later release, would have to keep that promise, and RocksDB writes when it opens. |
| Copy the data before the first start. | It doubles the disk, and going back to the copy is a restore, with a restore's dangers. |
| **Wait before the role starts at all.** | Chosen. `UpgradeGate` is one class, and knows no format. |

## How it works

A log or ledger node whose data directory has a `raft` folder, and no file `peer-version-N` for its own version, holds its ports and greets the others of its group. Nodes of those roles connect only within one peer version, so an authenticated connection in either direction is the proof. Once it hears a majority at one time, itself included, it writes the empty file and starts. Any other node writes the file at once.

- **The file is in the data, not beside it,** so it goes with a backup. A restored older backup waits too, and passes as soon as it reaches its upgraded peers.
- **It waits in a context of its own, and closes that.** The first plan was to wait on the node's real transport. But a connection is given to the loop of its first method when it is accepted, so those made meanwhile would have stayed on the wrong loop until the next restart.
- **It goes on greeting while it loads its data.** Its port is closed then, but it can still call. This was the third design:

  | Design | Fault |
  | --- | --- |
  | A majority leaves at once, in silence. | On a loaded machine the third replica came too late, heard nobody until the others had loaded their data, and lost 9 s. The pause outlasted an engine's patience. |
  | A majority stays up to 10 s for the rest. | Whenever a member was dead, every replica with older data lost the whole 10 s, even beside a group that was serving. |
  | **A majority leaves at once, and keeps calling until it serves.** | Chosen. Nobody waits for a member that is not needed. |

- **A member counts for 2 s after it was last heard.** At first it counted for ever. In a group of five, one replica could then wait unnoticed, hear a second that was taken back, and days later hear a third. It upgraded as one of two, and could serve on neither release.
- **It answers 503 on every path.** With no routes it would have said 404, which an engine takes as final.
- **It refuses a backup at once.** `backup` asks a running node for a snapshot, and at first got no answer for as long as it waited.
- **The group is what the trust file lists.** The true members are in the data that it must not open. Removed nodes that are still listed can hold it up, so its health names those that it does not hear. Dropping them from the file ends that with no restart.
- **`status` does not count a waiting node as upgraded,** so it no longer marks the sound ones as outdated. At first it still passed on the waiting node's own word that they run an older release and should be upgraded. A waiting node now keeps that to itself.

## What it does not do

A group of one is its own majority, and upgrades when it starts. Making it wait for another role was rejected: a lane that waits cannot seal, and that costs the bond, while a lane on the wrong release only delays payments. For the same reason two of three replicas that restart early do upgrade. They then are the lane's majority, and the way on is to finish the upgrade.

A replica that dies in the pause keeps its group down, but not through the gate: the others pass it, and then wait for the roll call, as after any restart of a whole group. That was tried from 0.4.0 with a log and a ledger replica dead. `recover --force` brought both groups back, and the dead ones then rejoined from backups of 0.4.0.

`UpgradeGateTest` forces the late third replica, and the one that was taken back. `UpgradeTest` starts a log and a ledger replica early beside 0.4.0, takes both back, and then upgrades.
