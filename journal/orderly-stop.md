# Stopping a lane without losing the bond

## Problem

A lane holds three windows open, and sealing them takes its quorum. SIGTERM to a majority, as when all hosts are
shut down, left them open, and the bond went 30 s later. The manual said to run `pause` first.

## Options

| Option | Result |
| --- | --- |
| `pause` in the unit's `ExecStop`, or on every SIGTERM | A rolling restart would refuse decisions, and somebody has to resume. |
| Each replica checks its peers' health, and seals if too few are left | Replicas that are stopped together all see healthy peers, and all leave. |
| Replicate who is leaving | Exact, but an older replica halts on the new command during a rolling upgrade. A replica that never returns also needs a rule to clear its name. |
| Say "I am leaving" first, then ask who stays | Chosen. Nothing is stored. |

## Choice

A replica stops counting as one that stays before it asks the others. Of any that are stopped at once, the last to
ask therefore hears of all the rest. So those that leave freely always leave a quorum behind, and that quorum is
still running when its own members have to wait.

- **A wind-down is a lease.** A waiting replica asks every peer for it each 25 ms, and it lapses after 2 s. So a new
  leader already has it, nobody has to end it, and it cannot end the operator's pause.
- **One second of doubt comes first.** An election or a slow answer must not make a healthy lane refuse.
- **Only voters that serve count.** A replica that is repairing, or is listed but not yet a member, does not.
- **Leave is sought twice,** since a peer can fail while clients are given notice.
- **It works during the warm-up.** A replica votes before its HTTP port opens, and others may have left on the
  strength of that. The first draft set up the wait only once the node had started.

## Results

All nodes on 12 cores, at 2,000 payments a second, with a load average of 35 to 124 from other work. Times are
from SIGTERM to exit, over two to four rounds.

| Stop | 3 replicas | 5 replicas | Windows left open |
| --- | --- | --- | --- |
| One at a time, each started again | 0.27 to 0.47 s | 0.25 to 0.82 s | does not apply |
| All together | 1.4 to 3.6 s | 1.4 to 3.2 s | none |
| In turn: while a quorum stays | 0.43 to 1.8 s | 0.46 to 1.6 s | does not apply |
| In turn: the rest | 1.5 to 1.9 s | 1.3 to 2.5 s | none |
| The one that the quorum needs, after a minority was killed | 1.4 to 2.1 s | 1.5 to 2.6 s | none |
| All together, with four board nodes frozen (once) | 20.4 s | 20.4 s | three, with the warning; the board was thawed after the restart |

After a whole stop the lane issued within 1.3 s of its replicas being ready. Nobody was convicted.

No rolling restart refused anything, at that rate or with three replicas at the highest. The slowest receipt took
0.19 s with three replicas, 0.30 s with five, and 0.34 s at the highest rate. With five, payments took up to 0.27 s
before the first stop too, and 1.3 s in a cold run beside the unit tests. So this machine cannot show whether the
goal of 0.25 s is met.

Three stops that left a quorum took over 1 s. Each came while the lane worked off the backlog of a whole stop, and
whether it wound down was not recorded.

## The sandbox's machines

`down --host` still pauses, since the board's machines may be stopped first, and a lane cannot seal without
them. It used to leave a file so that `up --host` would resume. That file could not tell whose pause it was, and was
deleted even if the resume failed. The lane's state now says whose pause it is in, and there is no file.

## Limits

- With the board out of reach for the whole 20 s, the windows stay open, as after a crash.
- A replica that freezes for over 2 s between its last check and closing lets the lease lapse.
- A quorum that is lost to a crash just after a replica has left is a crash like any other.
