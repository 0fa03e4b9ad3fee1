# A node that was resumed from a snapshot of its memory went on as if nothing had happened

**Found by** reading the manual, where only a sentence guarded against it. It was not run on a real hypervisor.

**How it would show.** A replica forgets votes and entries without any restart, and a gateway sends a transfer again under an old grant. The restart mark is in memory too, so even a restart would resume from the old disk.

**Cause.** Every guard against an old state runs at a start, and a resumed process does not start.

**Fix.** Where the machine has a generation counter, [each loop reads it before every task](../memory-snapshots.md), and halts on a change. A mark is good for one generation.

**Cost.** One load from memory for each task.

**Test.** `MachineGenerationTest` and `MarkFilesTest.aMachineThatWasResumedFromASnapshotFindsNoMark`, with a file in place of the device.
