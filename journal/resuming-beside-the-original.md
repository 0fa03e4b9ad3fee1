# A shard is not resumed beside its original

## The problem

`doubts resume` bars the windows that the board had reserved when the command read it. That assumed that nobody granted afterwards. But a person may start a copy at a second site because the first only seems dead.
The original then grants in later windows, and the resumed copy covers all of its marks, since they are of an older generation. So both pay.

It was found by reading. `ResumedCopyTest` then showed it in all five of its cases: with a healthy original, with one that is cut off from the board and uses up its lease, and with an idle one that lives on notes.

## Options

These were weighed by reasoning, and only the last was built.

| Option | Why not |
| --- | --- |
| Tell the person to stop the original | They resume because they believe that it is stopped. |
| Open only once the watches have the new generation, as a cold shard does | A copied site has its own copies of the watches, and `--force` is for when they are lost. |
| Resume, wait a lease, and then widen the bar | It stops the original, which holds the better data. It also loses the cancellations and returns that the original confirms meanwhile, and needs a new stored command. |
| **Refuse until the board has stood still for a lease, and then replace only what stood still** | Chosen. A live original is left alone, and nothing new is stored. |

## The rule

Every renewal of a lease changes the block's mark or six notes. Any four notes share three with those six: a liar, an old disk and one more. So if the mark and four notes stand still for 16 s, no copy has a lease.

| Gap that was left | What closes it |
| --- | --- |
| The windows were read before the original's last grant. | The leader gives `still_since`, the command then reads the windows, and the order repeats that value. |
| The original wakes between the order and the copy's first mark. | The copy swaps four of the notes that stood still, and then the mark. Any other older mark voids the resumption. Notes renew no lease until then. |
| The leader is lost meanwhile, and its successor never saw the stillness. | It finds an older mark that it cannot vouch for, and stops. The notes go first, so a block with the new generation proves both steps. |
| A shard that serves is resumed by force, and its own marks never rest. | The first order stops it. |

**A wrong guess:** that a live shard always changes its notes. Their encryption is deterministic, so an idle shard renewed its lease with the same bytes, unseen. Each note now has a random number in it. That costs each board node one sync for each idle shard in 10 s.

## Cost, and what is left

A resumption takes until 16 s after the copy's leader first read the board, which a person rarely notices. A forced one takes 16 s longer than before.
A board below level 4 keeps no marks, so it cannot show a second copy.

## Checked independently

The rule held against reading and the seeds: no receipt was granted by both copies. What follows a **void** resumption did not.

| Tried | Result |
| --- | --- |
| A copy's resumption is void, the original confirms a cancellation or a freeze and is lost, and the copy is resumed again | **The cancelled payout was paid on a ruling of `not_executed`, and the freeze was dropped.** `Salvage` took the void resumption to have dealt with every earlier order. It now doubts the cancellations, and the freezes unless the board's head shows them. `KeptOrdersTest` has both cases. |
| Two people run `doubts resume` at once, on real processes | The second stopped the shard that the first had just resumed, and resumed it again. An order whose answer is lost did the same. Only `--force` now stops a shard that has come back. |

By reading, a reading of a note stays "still" after its node has gone out of reach. To gain from that takes a lying node, a cut, and an order that is held up for seconds after its windows were read. It was not built.
