# A lane went on from two old disks, and paid twice

**Found by** a tester, on real processes, from a line in the limits that named only the bond.

**How it showed.** A lane of five lost power. Its leader stayed down, and two others started from copies of their disks. The four went on unasked, and had forgotten an executed payout. The engine's repeat got a second slot, and was paid again.

**Cause.** `ShortRound` took any four of five, and nothing outside the lane was asked. `restore` marked only a ledger's disk as old.

**Fix.** The four [ask the ledger](../asking-the-ledger-after-a-short-round.md) before they elect, and again before they issue or seal. A disk from `restore` counts only once it has caught up.

**Tests.** `OldDisksTest`, and in `ColdStartTest` the held log and the restored disk.
