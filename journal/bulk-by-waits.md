# Bulk takes what cash-outs leave

**Problem.** Beside lists sent flat out, cash-outs' p99 was 14 times what it was alone. The log bounded bulk work only until its receipts, and every later stage was five to ten times slower.

| Option | Result |
| --- | --- |
| A fixed limit from end to end | With 1,000 in flight, an earlier trial's median fell from 21 to 5 ms, and the file's rate more than halved. The right number depends on the machines. |
| **A limit that follows cash-outs' wait** | Their p99 was 45 ms beside lists and 26 alone. Lists made 30,000 a second beside them and 68,000 alone. That is one run on 32 cores of a noisy host. |

`BulkAllowance` counts a decision from the door until it has left for its bank. A round of cash-outs is late if it took over twice the shortest of the last 5 to 10 s, plus one beat. A late round cuts the limit by a seventh, and any other adds 16. Near 2,000, about one round in twenty is then late.

The wait that counts is that of the last request to join the round. Earlier ones waited for the pace too, which bulk work does not change. At first a round counted only if every payment in it was executed, so any round with a hold in it gave no reading.

[The slack and the cuts have since changed](beside-a-file.md).

**Costs.** The limit stays over 512, so a file always moves, and a machine that is saturated by that much slows cash-outs all the same. On four busy cores their p99 rose from 90 to 220 ms. Only plain payouts are timed, so beside cash-outs made with two calls the limit stays where it was.
