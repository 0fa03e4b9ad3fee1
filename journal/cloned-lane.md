# Which of two copies of a lane may work

## The problem

Pause a lane, stop it, copy its three disks, and start both sets on different ports. Both resumed, both took up every
window that the board showed as open, and 965 slots were signed twice. A lane could not tell its own reservation from its
copy's, because it must also seal a reservation that an earlier leader made and never heard back on.

Two copies are the same in every byte. So the only thing that can tell them apart is something random, made after the copy,
committed in one lane's log, and judged by the board.

## Options

| Option | Why not |
| --- | --- |
| A random value in each reservation | The lane must learn whose value won each window, and the certified status has no room for it. Changing the status breaks every older gateway and watch during an upgrade. The two copies can also win alternate windows, and then neither can compute the other's counts. It leaves windows reserved before the copy shared. |
| Hide the value in the window's block hash | Others check that it is the reserving block's hash. |
| Seal a random leaf first, and see whose seal the board took | It needs no change on the board, but puts entries that are no decisions into the log, and costs a whole seal at each start. |
| A lease on the board, with nothing in the lane's log | When it runs out, the loser seals windows in which the winner has issued. |
| **A numbered tenure, first come first served** | Chosen. |

The leader commits the next number and a random id, and the board keeps the first id for each number. Until then the lane neither
issues, closes, reserves nor relays. So windows that were open at the copy go to the winner alone, and the loser cannot seal them.

Three details came from asking what else a copy inherits.

- **A committed tenure is copied too.** So a process trusts only a tenure that it drew itself, or a change of windows that it saw
  after it had caught up. The second keeps an ordinary change of leader free of any call to the board.
- **The loser could count on.** It therefore has its last tenure confirmed before it draws the next.
- **A stale snapshot could take the next number, and lock the real lane out at its next pause.** A bid therefore says how many
  windows the lane has closed and granted, and the board refuses one that is behind.

A leader that is cut off from the board bids through a follower, as it reads the status.

## A snapshot of a lane that keeps running

The tenure did not stop this at first. The copy took the next number, and the running lane, which never asks again, went on
filling the same windows. Slots were signed twice in 3 of 6 seeds. Over the tests that now cover it, 11 of 24 seeds went wrong.

| Option | Why not |
| --- | --- |
| Go by the age of the newest reservation on the board | It costs an ordinary restart nothing. But a lane that has just restarted fills old windows for a second, and one that has just resumed has none. |
| Never fill inherited windows | No slot is signed twice, but the copy's seal still voids the running lane's receipts. |
| Wait until the margin, when a cut-off lane must have stopped | It costs every crash 12 s, and the voided receipts are the same. |
| Watch the lane stand still for 3 s of board time | Chosen at first, and [replaced](#a-lane-that-is-only-cut-off). |

Waiting at every start failed tests of orderly stops and of one restarted leader, rightly. Three facts spare those the wait:

- A peer has seen the group at work since it started.
- The lane is paused, or has closed a window since its last tenure and holds none. Then every copy needs the next number, and the
  race is fair. The tenure's id carries the count of closed windows in its first word, which needed no new format on the board.
- A window has reached its margin. No running lane allows that, and the seal cannot wait.

What is left is the crash of all replicas with windows open. Two tests expected receipts within 3 s of that, and now allow the wait first.

## A lane that is only cut off

A running lane that lost the board for 3 s looked crashed, so its snapshot took over. I had written that no rule could tell the two apart. That is true of the board,
but not of the copy: a crashed process leaves something on its machine that no snapshot of a disk has, namely its restart mark in memory.

| Option | After a crash of the processes | After a power cut | A copy beside a cut-off lane |
| --- | --- | --- | --- |
| Wait 3 s | 3 s | 3 s | issues after 3 s |
| Always wait until the margin | 12 s | 12 s | issues after 12 s |
| Go at once if a majority has restart marks | 0 s | 12 s | issues at once if the copy has restarted while it waited, since it then has marks too |
| **Go at once if a majority's marks name the tenure** | 0 s | 12 s | issues after 12 s |

A replica writes one random word of the tenure beside its mark, but only once it has seen its group work, or has found that word there at its start. A waiting copy does neither. A
majority of such replicas are the very machines that ran the lane, so the lane has no quorum elsewhere. The word follows each new tenure, so a second crash during the bid waits no more than the first.

The word shares the mark's page. A file of its own would have been simpler, but the clean-up of old marks takes all files to be of one size, and reading the first file again would drop its lock.

**Cost.** After a reboot of a majority, a lane issues about 9 s later than before, and has 15 s in which to seal.

## Proving the tenure

The board's reply had no signature, so a lane asked all seven nodes, and believed a lone confirmation. A copy that heard only a liar issued.

| Option | Why not |
| --- | --- |
| Put the tenure in the certified status | Every verifier, saved statement and lagging watch reads that status, and those of 0.2.1 would fail on the day that the level rose. |
| A notice under the status's list | It changes no format, but notices are pruned after an hour, and a lane must have a tenure of last month confirmed. |
| Always need two nodes | It is safe and needs no signature, but a lane that reaches one node could not seal. It is kept for a board below level 4. |
| **The parties sign each lane's tenure beside its checkpoint** | Chosen. The status keeps its bytes. A signature is made and checked once for each tenure, and each vote grows by 64 bytes a lane. |

The signed word has no height, so a liar can replay an old one. That confirms only what the board did record, and the bid that follows is refused.

## What remains

A lane that is cut off beyond its margin looks crashed even to a copy that waits, and somebody must seal. If the copy did not, a true power cut would cost the bond. The first lane fails closed as far as it can know:
it stops issuing at each window's margin, and for good once it hears the board. Nor is a copy of the processes' memory stopped.

A lane that is forced back onto a replica that missed its last change of windows now stops for good. Before, it went on if
it had lost under about three seconds. The board cannot tell it from a stale snapshot.

The simulator addresses nodes by name, so it cannot run two whole lanes. `ClonedLaneTest` in `log` races them over seeds, and
`CopiedLaneTest` in `e2e` does it with real processes.
