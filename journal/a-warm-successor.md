# A warm successor

## The problem

A follower runs little of a leader's code. On one core, a frozen leader cost 28 s with a successor that had never led, and 5.9 s with one that had.
That trial had no warm-up, since its host was crowded. The warm-up that larger hosts had was an imitation: it encrypted, replicated and signed made-up decisions in code of its own.
It ran no sequencer, no open payouts, no takeover and no repeat, and each change to the path left it further behind.

## The options

| Option | Verdict |
| --- | --- |
| Run one real payout in 50 through the leader's code, as a dry run | A follower has only ciphertext and no request. Every step with an effect would need a branch for not having it. Not built. |
| Let each replica lead for a while under a light load | It needs no made-up code. But a lane that restarts at its peak has no light load, and each turn is a change of leader. Not built. |
| Start a whole throwaway deployment beside the node | It needs no stand-ins, and would serve every role. By estimate it costs 45 s of processor time and a second JVM for each standby. Not built. |
| **Two real cores inside the follower,** with a board and a gateway that say yes | Chosen. |

`PracticeLane` has its own genesis, keys, ports and folder. Its replicas take turns to lead every 1.5 s, under 2,000 requests a second: single cash-outs, lists, a file, relayed calls, and repeats of what is at the bank and of what is paid.
The load is steady, because the compilers drop a queued method that is no longer being called. It takes about 7 s, and ends if the node starts to lead.

A follower that had merely relayed a payout used to count as warm. Now only leading counts.

## What it gained

`scripts/restart-figures --replicas 3 --rate 6000 --file 20000 --warmup 20 --each 7 frozen frozen frozen log`, on one machine of 32 cores, three runs of each in turn.
The first run of each lost processors to the host. No answer was wrong.

| Successor | Longest wait, s | Its processor time in the 3 s from the freeze |
| --- | --- | --- |
| new, after the imitation; the run's first fault | 2.2, 2.1, 2.2 | 19.5, 18.7, 17.2 |
| new, after the practice lane; the run's first fault | 2.3, 1.9, 1.9 | 15.0, 15.5, 14.1 |
| new, after the practice lane; the second fault | 1.5, 1.8, 1.3 | 15.3, 15.2, 14.2 |
| has led, for a few seconds or more | 0.5 to 1.3 | 9.7 to 14.7 |

So it closes about half of the gap in processor time, and **only 0.3 s of the stall. The goal of 1 s is met by a successor that has led, and missed by one that has not.**
The first fault is dearer than the second with an equally new successor, so about 0.4 s of it lies elsewhere, as in the engine's or the gateways' first recovery.

It has a cost. A load that began while the followers were practising on the same machine waited 1.2 and 1.3 s in its first seconds, against 0.8 to 1.2, and 3.4 s in the run that lost processors.

## What went wrong

- **The practice stopped real nodes.** On a busy machine a practice replica asked its peer for the board's status, and checked the certificate, which the stand-in had not signed. Any failure on any thread halted the process, and every standby practises at the same age.
  The stand-in now signs, and a failure on a warm-up's thread ends only the warm-up.
- **It competed with the start.** It began 8 s after the process did. After a power cut with one slow replica, that was during the roll call, on the node that was about to lead. The 8 s now count from when the node first knows a leader.

## What stands in the way

The rest of the gap was not traced. A new leader's process was busy on about five cores for 3 s, so compiling is the first suspect: code that was optimised for the practice's branches must be compiled again for the real ones.
Its door and its connections to the engine and the gateways also start small. [A profile of a takeover](a-cold-leaders-cores.md#a-takeover) later showed that compiling is not the cause.

The ledger and the gateways keep their warm-ups. The ledger's already runs its real machine in a real group. The gateway's is still an imitation.

Nothing was done to keep a leader's look-ups in a follower's page cache, and all of these figures are from a young log.
