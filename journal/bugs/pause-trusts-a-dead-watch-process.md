# `pause` trusted the last report of a watch process that was dead

**Found by** independent testing of the board and the watches.

**How it showed.** Each watch was two processes, and those that held lane 1 were killed. `pause` still exited 0. The log was stopped, and one demand took the honest operator's bond.

**Cause.** A process repeats what it last heard of its teammates' lanes, since their vouches stay true. `pause` read that as a watch that could answer now.

**Fix.** `pause` asks each process only about the lanes that it holds, as the teammates ask each other. Older watches already answer that question.

**Test.** The end of `WatchProcessesTest`.

**Cost.** The operator must be able to reach the process that holds each lane, and not only one of its teammates.
