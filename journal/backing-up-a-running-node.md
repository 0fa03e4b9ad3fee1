# Backing up a running node

`backup` took the node's lock, so each backup took a replica out of its group for as long as the copy ran.

| Option | Why not, or why |
| --- | --- |
| Copy the files as they are | The Raft log's files are recycled, and RocksDB deletes its own. They would be from different moments. |
| Save the state alone, as a peer's copy does | A replica with state and no log is a new kind of old disk, and old disks have bred forty bugs. |
| **Make what a power cut could have left** | Chosen. Every rule about old disks then applies unchanged. |

The replica stops recycling its log, and exports its state as hard links. Once the log is durable beyond that state, it copies the log's whole frames. The note of the log's end is taken first, since a newer one would report damage. A watch exports each mirror.
The command copies everything else straight from the data directory: [objects](history-in-objects.md) never change, and a later set includes what the state names.

The command asks by making a folder in the data directory, and not over HTTP. So it needs no token on the node's machine. It holds a lock in that folder, and the node deletes the folder once the lock is free, so a killed backup pins no files.
A backup by another user is refused, since the node could not delete that user's folder.

It costs a look at one folder each second, and a passing copy of the Raft log on the node's own disk.

A board node must still be stopped. It has another engine, and six others carry on.
