# Starting the board and the log in any order

## The problem

Board time stops with the board, so a full stop costs no bond. But it ran again as soon as the board did, and the log then had about 26 s to come back. Only a line in the manual
said to start the log first, and seven other parties start the board.

## Options

| Option | Why not |
| --- | --- |
| A fixed pause after every full stop | It stops payments for that long even when the log is ready. |
| Run board time slowly until the windows are sealed | Each block adds at least 50 ms, so a busy board cannot run slowly. And a lane that rebooted [waits for its margin](cloned-lane.md#a-lane-that-is-only-cut-off) in board time, so it would wait ten times as long. |
| Move the deadlines by a rule | No rule reads a clock, so the blocks cannot show that there was a stop. Verifiers also compute deadlines from the records. |
| Go on at the first call from a log node | One replica is no quorum, and cannot seal. |
| **Make no block until each lane with a deadline says that it has a leader** | Chosen. It is what starting the log first did. |

It is each node's own conduct, and no rule: the node neither proposes nor backs a block. So one liar can neither end the wait nor lengthen it. The wait ends after a demand deadline, so an absent
operator is still convicted, and it starts only if four nodes have restarted.

A node that restarts alone must not wait. I first meant to count blocks since its start, but a node that was stopped early applies old blocks as it catches up, and 12 may be undecided. It goes by a block's date instead.

An older log never says that it is back. Its lane has given no [pledge](naming-a-seal.md), and the board waits only for lanes that have.

**Cost.** After a full stop, one lane that stays down holds up the others, and all evidence, for up to 10 minutes. `/health` names it.

**Test.** `FullStopTest`.
