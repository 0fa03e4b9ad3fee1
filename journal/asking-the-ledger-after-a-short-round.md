# Four replicas of five ask the ledger

## The problem

[Going on with one replica absent](one-replica-absent.md) withstands one old disk. With two, the lane forgot an executed payout, gave its repeat a new slot, and the bank paid twice ([the bug](bugs/two-old-disks-pay-twice.md)).
No disk can know its own age, and the board knows nothing of an open window. Only the ledger knows which of its slots have gone to a bank.

## When to ask

| Option | Verdict |
| --- | --- |
| After the election, before issuing | The first plan, and exact, since the next slot is known then. But by then the four have a later term than the fifth, and overwrite its log when it returns. So "wait for the fifth" would wait for nothing. |
| The same, and rewind the four to where the roll call ended | Needs a durable note, a state that may be ahead of its log, and an exception to "committed entries stay". Not built. |
| The same, and have the leader propose the fifth's tail again | The fifth must hand its tail over before it is overwritten, and halts first if it knows that tail to be committed. Not built. |
| After every cold start | A lane of three would wait for a ledger that it does not need, and a forced recovery could never end. |
| **Before the election, and again after it** | Chosen. The first keeps the fifth's history alive, and needs no state: when the fifth returns, the roll call is a whole one. The second is exact, and guards the issuing. |

Before the election nobody has applied the log's tail. So `SlotBound` counts its rows, which is exact unless one in the last window is passed over, and otherwise too high. It can miss a payment, which the second question finds, and never holds a sound lane.

Only the newest of the four logs can lead, so the hold is local to that replica. No message changes, and a replica of 0.5.0 can be among the four. It just does not ask if its log is the newest.

## What to ask

| Option | Verdict |
| --- | --- |
| The outcomes of the next slots | Six open windows have six million slots, and a sample is a guess. |
| The facts after the book's cursor | Misses a payment that a bank still has. |
| A new call for a lane's highest claim | A ledger of 0.5.0 would count as silent throughout an upgrade. |
| **Each bank's hand-overs from a slot on** | Chosen. `reconcile` already uses that list, so 0.5.0 serves it. It skips empty pages, and takes one request a bank. |

That list needs a running board, and after a full stop the board waits for the lane's leader. So silence holds the election for 12 s at most, or 1 s once a seal presses. The seal itself then waits for the second question until its margin.

Silence counts from the asking. It had counted only once a question had failed, so one that hung held a pressing seal for its whole time limit.

## Where the doubt is kept

It was first kept in each replica's memory, and [was lost in three ways](bugs/doubt-of-old-disks-was-lost.md).

| Option | Verdict |
| --- | --- |
| Each replica takes the lowest doubt of its peers | Cures the stalled follower only while a peer that remembers is up. |
| A file on each disk | Each would still read its own next slot, which is too high after a seal. |
| A new command, and a field of the machine's marker | Only after `upgrade finish`, so the old way would have had to stay beside it. |
| **A setting in the lane's terms** | Chosen. 0.5.0 stores it unread. The leader logs it before any seal, and ends it on the ledger's word. |

The first draft left the moments between the election and that command. All five could restart then, with a whole roll call, and the four would already outrank the fifth.
The log itself closes that: a term that rose by 100 or more, with no command since, is a fence, and a replica that finds one counts as admitted by a short round.

A catch-up can fill slots after the doubt's. So a payment in a filled slot no longer ends the question, which goes on from the end of that window's entries.

A restart used to be the way on after a loss. `recover --force` at the leader now is.

A log without the gateways' token was taken to have paid nothing, but its engine may take receipts to a gateway itself. It now counts as having a silent ledger.

## Costs

- With a working ledger: two round trips to a gateway and two commands, after the second that the fifth already got.
- With a silent ledger, a lane that lacks one replica issues nothing and answers no look-up. Nothing could be paid then anyway.
- A log without the gateways' token needs the token, or a person, before it issues again.
- After a stop of the board too, a lane with identities elects 12 s later than it did.
- With two old disks, the lane misses its seal unless the fifth returns in time. It lost the bond before, too.

## What remains

A receipt that has reached no bank is unknown to the ledger, and is still lost with two old disks. So is a cancelled one. [The limits](../docs/limits.md) have that. A leader of 0.5.0 heeds no doubt.
