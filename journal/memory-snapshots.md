# Memory snapshots

**The problem.** A node that is resumed from a snapshot of its memory can vote, sign or pay a second time. Only a sentence in the manual forbade it. The plan was to halt when the machine's generation id changes.

## What Linux really shows

| Source | What was read | Use |
| --- | --- | --- |
| VMGenID, which most hypervisors offer | `drivers/virt/vmgenid.c` hands the id to the kernel's random generator, and to nothing else. | None: a process cannot read it. |
| That driver's `NEW_VMGENID=1` event | One patch on the kernel's lists adds it, and another takes it out again. | None: not every kernel sends it, and it would come after the node had run on. |
| `/dev/sysgenid` | Proposals on the kernel's lists. No sign was found that it was merged. | None. |
| VMClock's `vm_generation_counter` | `vmclock-abi.h`: 8 bytes at offset 104, valid if bit 8 of the flags is set. Firecracker's manual says that it has its new value before the processors run again, and that a live migration changes only another field. Linux has it from 7.0. | Chosen. |
| The wall clock against the monotonic one | Not tried. | The guest's clocks go back with its memory, and are corrected only later. A step also comes from any time service. |

**A wrong guess** was that the generation id is a file in `/sys`. Some drivers outside the kernel's tree made one.

## The choice

A node maps `/dev/vmclock0`, and each loop compares the counter before every task and every peer's message. That is one load, so no timer is needed, and nothing runs between the resumption and the halt except tasks that had already begun.
Java's file channel refuses to map a device, whose length it takes to be 0, so the node calls `mmap` itself.

Halting is not enough. The restart mark lives in memory, so it goes back with the disk and agrees with it, and the witnesses have seen no other copy. The node would resume from the old disk. So the mark's name includes the generation.

Refusing to start without the counter was rejected: few machines have one yet, and a machine that is never snapshotted needs none.

## What cannot be detected

- A hypervisor without the counter, and a checkpoint of one process or container. Everything that the process can read has gone back with it. Its peers could tell, but only those that it asks before acting, and a gateway with a grant asks nobody but the bank.
- The one task that was running as the snapshot was taken. It finishes a second time.

The tests use a file with the device's layout. No machine with the device was at hand, so neither the real mapping nor the three lines in the systemd unit have been run against one.
