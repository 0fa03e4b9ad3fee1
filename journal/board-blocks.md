# Blocks, certificates and the board's store

**One block in flight.** The leader tries each item against the committed state and bundles only those
that take effect, so it must know the last block's result. Pipelining would need a speculative state. With
one in flight the rate is 1 / max(50 ms, a commit), and every rule counts blocks as well as time. Measured
on loopback under a flood: 19.3 blocks a second. Not measured over long links.

**The limit holds by two clocks.** Gaps of 50 ms between proposals keep board time honest, but one slow
commit followed by quick ones would put 21 commits in a real second. So each node also remembers when it saw
the last 20 commits, whoever led, and a leader waits until the oldest is a second old. A new leader counts
board time from when it took over.

**Votes go from every node to every other.** Collecting at the leader takes 12 messages a block and two
hops, and stops when the leader does. All to all takes 42 and one hop, which at 20 blocks a second is
nothing. Chosen by reasoning. Certificates are not stored: after a restart four nodes sign the head again.

**Every call names the least height it accepts.** That one field gives long polling, reads that never go
backwards across nodes, and a way out from a node that is cut off. A client asks the next node when one is
silent for 400 ms and keeps the first good reply, because a timeout long enough for bulk replies would make a
frozen node cost seconds.

**A status's age counts from the request** that showed the rise, not from the reply. A paused gateway would
otherwise wake to an old reply in its socket and take it as fresh.

**Lists live in the key-value store**, not in the archive's files. The leader's trial needs appends that
can be thrown away, and a block must reach the disk whole; one batch over one store gives both. Measured with
2 million windows, 16 to a block, through the production rules on RocksDB:

| | |
| --- | --- |
| heap after a collection | 13.7 MB at the start, 11.4 MB at the end |
| disk | 814 MB, of which 334 MB is blocks that pruning would later drop |
| opening the store | 23 ms |
| making and checking a proof of a random window | 270 µs, on a busy machine |

**A withdrawal suspends the operator.** The other option was to let any reservation call the wait off. Then
an online key, or simply starting the log, could undo an order made with the offline key.

**Following an overdue demand convicts.** A worker with no watch should not need a second kind of request to
get the evidence that is promised. The reward is burned, since nobody is named.

**An audit keeps its own state.** Replaying needs the state before the oldest kept block. Keeping a second,
lagging copy on every node would double the store, and would still be the node's word. A party that audits
with `--state` at least once while the blocks are kept never loses the thread.
