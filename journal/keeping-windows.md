# Never leaving a window unminded

## Problem

Any reserved window that is not sealed in 30 s costs the bond, used or not. The danger is a window
that the board has and the group does not know of. These cases were found by reasoning, and each now
has a test in `WindowsTest`.

| Case | What goes wrong if the leader simply reserves and remembers |
| --- | --- |
| The leader dies between reserving and hearing back | Nobody closes that window. |
| `pause` returns, and a delayed reservation lands | The log has been stopped by then. |
| The leader keeps its quorum, and loses the board | It never learns of its last reservation. Followers could relay seals, but nobody closes that window. |

## Choice

- **Compare, do not remember.** Every 50 ms, and on each block, each replica compares the certified
  status with the replicated schedule and acts on the difference. There is no recovery path, because
  a new leader does just what the old one did.
- **Replicate the right to reserve.** The command that closes a window also grants "windows below N,
  until board time T". It costs no extra round. A deposed leader can sign nothing beyond it, a
  follower can relay from it, and "safe to stop" is a pure function: paused, nothing open, and the
  grant used up or expired. The alternative, always waiting out the expiry, adds 5 s to each `down`.
- **Borrow the status.** A leader whose status is over 1 s old asks its peers for theirs, and they
  relay its writes. Handing over leadership was considered. It needs a rule for choosing the target,
  and fails if only one replica of three reaches the board and the hand-over picks another.
- **Keep the last window open.** Closing each second regardless would refuse decisions 2 to 3 s into a
  board stall. The last window in hand now stays open until its margin.

The margin uses the status's time plus its age, not the time since the reservation was sent, which
only the sender knows.

## Results

400 seeds of `RandomFaultsTest` (crashes that lose unsynced writes, up to 10 s without a leader,
board stalls, nodes cut off from the board, key rotations) gave no late seal and no changed receipt.
Those runs use an in-memory group and a stand-in board.

One run on real processes with 2 lanes, about 2,500 decisions a second with repeats, and a load
average near 90 from other work. The client retried at once at another node, and kept away from the
frozen one.

| Fault | Worst wait | Results other than `issued` |
| --- | --- | --- |
| leader killed | 0.13 s | none |
| leader stopped by SIGTERM | 0.13 s | none |
| leader frozen | 0.31 s | none |
| key rotation | 0.04 s | none |
| leader killed, and its disk emptied | 0.16 s | none |
| 4 board nodes frozen, first 10 s | 0.04 s | none |
| the same, 17 s in all | 4.4 s | `no_window` |
| all log nodes killed for 8 s, board running | 13.3 s | `no_leader` |
| all 20 nodes killed, then `up` | 6.1 s | `no_window` |

Afterwards all 115,810 ids returned their first receipts again, the board counted exactly that many
decisions, and there was no conviction.

## Limit

If a forced recovery loses windows that the board has sealed, the lane cannot rebuild their counts,
and so it stops issuing.

## A leader that is short of disk

At first a leader under its reserve stopped the lane, and the promise check saw 8 s of refusals in 8 s
while both followers had room. A hand-over was considered, but two such replicas could pass leadership back
and forth. The leader now counts as any replica does: the lane stops once those that answer and have room
are not a quorum. That also closed a hole, since a dead replica used to count as having room. A leader
that goes on until its disk is full halts, which cost 1.1 s in the same check.

## A lane that is short of heap

Accounts fill every replica's heap alike, so all run out together. The lane now counts accounts against a limit
and stops as it does for disk. A reading of the live heap was considered, but it depends on the collector and
on the moment, while the count is exact and can be alerted on. Each run sent only new accounts, as fast as
`decide` could.

| Limit | Heap | Result |
| --- | --- | --- |
| None | 320 MiB | Out of memory at 4.2 million accounts; three convictions |
| 60% of the heap | 320 MiB | Out of memory at 3.5 million, just under the limit; five convictions. Work in hand is a fixed cost, not a share. |
| 80 bytes an account, over 256 MiB | 640 MiB | Sealed and refused at 5.05 million; no conviction |

The default heaps of 2 and 3 GiB were not filled. A watch has no such limit, since it holds no bond.
