# Naming a seal

## The problem

An operator could seal one false counts root, show a worker a short history under it, and put the root right a second later. Every demand was answered under the newest
seal, so the [search](pinning-down-a-wrong-count.md) found nothing. The false root may be bytes for which nobody knows a map, so only two things can convict: the board
working the true root out, or the operator's silence.

## Options

| Option | Why not |
| --- | --- |
| Evidence from which the board rebuilds the root | It needs every leaf of the window and every bucket that they touch. A block holds 64 KiB, and a window of 6,000 leaves takes some 5 MB. |
| The watch guesses the false map | That catches a slip, and no cheat: one random row puts the map beyond guessing. |
| Take only the count under the seal that was newest at the filing | The operator sends the false seal and the next true one in one block. |
| **A demand that names a seal** | Chosen. It was first rejected because an honest log could not answer it. Archives now keep what undoes each seal. |

## Who may be asked

The board's level rises whatever release the log runs. That was the real obstacle.

| Rule | Outcome |
| --- | --- |
| Any seal after the level rose | An honest log of 0.2.1 loses its bond to the first such demand. |
| Any seal from 7 days after | The same, for an operator that is slow to upgrade. |
| Only after the lane opts in | A cheat never does. |
| **Only after the lane's pledge, and no windows without one after 7 days** | Chosen. A slow operator stops, and keeps its bond. A cheat must pledge or stop. |

The 7 days are the wait for a withdrawal, so an operator that dislikes the rule can leave. The pledge is signed, or a lying board node could make it for an old log.

## The bytes

A new kind of demand would make every page of open demands unreadable to a watch that lags, and any account could keep one open. Older verifiers could not read its conviction either. So it is an
entry demand with one high bit in its last number. An older reader sees a demand about the right account, which it cannot answer, and computes the same charge from its conviction.

My first plan asked only for a count, with the ordinal 0. That misses a count that is too high for one seal: the next true entry answers the usual demand, and no offence is "too high". A named demand
for that entry has no answer.

## Keeping an honest log safe

- A search takes up to 21 demands for counts and 2 for an entry, each of which the operator can drag out. So a seal can be named for 24 deadlines, and archives keep 26.
- An old count is costly to prove. So only accounts may ask, one demand at a time in each lane, and a watch does not lend its account for it.
- The list of open demands has no proof, and a lying node can invent any number. So a responder proves four in a pass, and ordinary demands never wait behind more.
- A miss is charged to the bond of the named window. Otherwise one root of random bytes would cost every later bond.

## What remains

A lane that never pledges can cheat in this way for its first 7 days at level 4. A root that differs only by junk, and gives every account its true count, convicts only from [level 5](pace-of-the-audit.md).
