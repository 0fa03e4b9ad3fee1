# An election on the board let a lane's last replica leave

**Found by** the tester of the fix that keeps the last replica while no watch can answer demands, on real processes.

**How it showed.** No watch ran, and the board's leader stalled just as the last log node got SIGTERM. The node left with no warning, and one demand took the bond.

**Cause.** So that a deployment which is stopped all at once would not be held up, `LastToAnswer` took 1 s without a block for a stopped board.

**Fix.** After that second it connects to each board node's peer port, and leaves only if fewer than a quorum take the connection. A board that runs gets 10 s, and the node then leaves with a warning.

**Cost.** Beside a board that runs and makes no blocks, a stop with no watch takes up to 10 s.

**Test.** `RealLossTest` stalls the board for 2 s over the SIGTERM.
