# A container's restart counted as a reboot

**Found by** independent testing of restarts and object stores.

**How it showed.** With one of three replicas down, another restarted with a new `/dev/shm`, as a container does. It waited for the absent one, and the bond was lost.

**Cause.** The restart mark lives in memory, so that no copy of a disk has it. The image gave it no memory that outlives the container.

**Fix.** The image sets `TALLYWAY_HOST_MEMORY`, and a replica refuses to start unless a directory of the host's tmpfs is mounted there. An engine's own tmpfs is mounted from its root, which tells the two apart. Nodes there delete no other mark: each would have taken its neighbours' for orphans, since it cannot see their data.

**Cost.** A container needs one more mount. An image of the user's own must set the variable itself.

**Test.** The two tests of containers in `replication.world.MarkFilesTest`. No container engine was at hand. A real replica in a mount namespace of its own refused no mount and a tmpfs of its own. With the host's directory it rejoined a bare majority, and nobody was convicted. The script that first showed this gives no such mount, so it now stands for a reboot.
