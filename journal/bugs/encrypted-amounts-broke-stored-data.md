# Encrypting the amounts made the data of 0.3.0 unreadable

**Found by** a review of the changes since 0.3.0. No release had it.

**How it showed.** By reading. Every command that logs a payout, each journal entry of limits and batches, the saved state, the book's ended batches and the details of callers' acts had changed their layout under the same kinds. A lane of 0.3.0 could not have opened.

**Cause.** [The encryption](amounts-unencrypted-on-the-logs-disks.md) was written while those layouts were thought unreleased. The frozen pack named 0.3.0 was then made by the changed code, so its test compared the code with itself.

**Fix.** `Figures` holds amounts in either form, and writes each back as it was read. Plain figures always begin with a count, so a number that no count reaches marks the encrypted form, and no command needs a new kind. An act's details name their key again.

Reading both forms is not enough. Replicas must write one journal, and at an upgrade one of them may apply with the new code a command that the others applied with the old. So `Clearing` writes plain figures until it applies its first encrypted ones, which happens at the same command on every replica.

| Not taken | Why |
| --- | --- |
| Convert the journal at the first start | Watches hold copies of its pieces, which would no longer match. |
| New kinds for the three commands | The saved state and the book need a mark of their own too, so there would be five marks for one rule. |

**Tests.** `PlainFiguresTest` applies commands that the code of 0.3.0 wrote, and compares the journal byte for byte. `FrozenDataTest` opens a pack that 0.3.0 made, and `UpgradeTest` upgrades a running 0.3.0.

**Cost.** Eight more bytes for each encrypted list. Figures that 0.3.0 wrote stay in the clear in its journal and its ended batches.
