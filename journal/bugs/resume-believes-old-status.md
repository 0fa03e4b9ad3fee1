# `doubts resume` barred too few windows

**Found by** independent testing with one lying board node.

**How it showed.** The command exited 0, and 20 of 20 receipts were then paid again.

**Cause.** It took a rise in height, from one node, for freshness. A node that is catching up shows the same.

**Fix.** `CurrentStatus` asks all seven nodes, needs four, and then waits for a status above the highest. Reading the command showed two more faults. It reported a bar that the shard had not raised if that had opened meanwhile, and `--force` could not bar a shard that was serving. The order now holds in either case.

**Cost.** A silent board node delays the command by about 10 s. `--force` on a serving shard used to change nothing.

**Test.** `CurrentStatusTest`, and `RollbackTest.aServingShardIsBarredOnlyByAnOrderThatSaysSo`.
