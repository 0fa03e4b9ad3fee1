# An upload under su was taken to have ended

**Found by** independent testing of 0.5.0 on Debian (`upload-under-su-outlives-the-lock`).

**How it showed.** The program was `timeout 3 su USER -c …`, and the bank was slow. `fetch` said to send the file by hand while it was still going, and the bank got it twice.

**Cause.** An upload's processes were known by a limit that they inherit, and `pam_limits` resets it.

**Fix.** Each upload runs below an `UploadKeeper`, a small process that Linux makes the parent of all its orphans. After a failure it lives until it has no child, and the lock names it.

| Option | Why not |
| --- | --- |
| Another inherited mark, such as the timer slack | Something can reset any of them, and others' processes hide some. |
| `fetch` itself adopts the orphans | It may be killed, and it would have to wait for them in place of naming them. |
| A keeper in the shell | The shell cannot make the call, and util-linux has no program for it. |

The old mark stays, for a keeper that gets SIGKILL. A refusal names a process below the keeper, since a person would otherwise end the wrong one.

**Cost.** A Java process starts for each file. The keeper's output is its line to `fetch`, so the program's goes to standard error.

**Test.** `SendingLockTest.aChildOfAFailedUploadKeepsEveryRunOutUntilItEnds`, with a child that resets the limit.

**The fix caused a bug,** which its tester found. With `JAVA_TOOL_OPTIONS=-Xms64m` the keeper's Java could not start, and each run stranded a file. The keeper now gets no such options, and hands them on to the upload. `fetch` also tries a keeper before it fetches anything, which costs one more start of Java in each run.
