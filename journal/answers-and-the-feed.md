# Answers that an engine can store as they are

## An answer older than an event

A list's answer waits for its slowest bank. One said `paid` 9 s after the feed had said `returned`, with nothing to show which was newer, so an engine that stored both ended with `paid` for a wage that was owed.

| Option | Fault |
| --- | --- |
| Read each outcome again before answering. | It adds a question to the ledger to every plain payout, and the network can still reorder the two. |
| Stamp a result with the node's clock. | Events are dated by the lane's book, so a stamp from another clock, or taken late, can pass a newer event. |
| A count of each payout's events. | It never ties, but the feed would have to count a payout's past for each event, and it goes back after a restore just as dates do. |
| **The date of an event that the result reflects, or 0.** | Chosen. |

Dates do tie, and can go back in a restore. Neither matters under this rule: **an event always replaces what is stored, and an answer replaces an event only with a greater date.** A greater date belongs to an event that the engine has not read yet, so the feed will confirm or correct it. On a tie the event stays, and if the answer was newer its own event follows. Events are never compared by date.

A first result comes before its event, so it has 0 at no cost. A repeat reads its payout's events from the book. It too has 0 unless there are two, because the guide promises that a repeat gives the same answer, and programs compare the two.

The rule was tried on real processes, with 812 repeats and look-ups during returns, undos and the loss of a leader. None was dated after its payout's last event, and each last event had the true outcome.

The new field broke one thing. `payout --resume FILE` takes a line's `outcome_at_ms` as the listing that the person saw. A saved result had no such field before, and now had 0, which is older than every listing, so it resumed nothing. The command now reads 0 as no date.

Look-ups had the field already, and one case broke the rule: an outcome that the ledger had and the book lacked was dated "now", after the ledger's answer had come. A later event could have an earlier date. It now keeps the date of its last event, as the manual always said.

## A claw-back that moved no money

At a bank that carries only payments, a claw-back is only recorded, yet its status is `executed`, at the log and at a gateway. That was listed as a wrong result, and is none.
The answer is the pair of status and outcome. Release 0.4.0's guide says that `executed` covers such a claw-back, and its manual says in bold: "Its status is still `executed`, so read `outcome` before you count a claw-back as money recovered."

| Change | What a program that follows that manual would do |
| --- | --- |
| A new status | Fail on every such claw-back, since that list of statuses is closed. |
| `refused` | Issue it anew if `spendable` is false, and else present it for ever. |
| `in_doubt` or `retry` | Send it again for ever. |
| A new status only on request | Nothing. Whoever knows to ask already reads `outcome`. |

`/v1/payouts` had the new status `recorded` for a while, and a second reading took it out before any release. It helped only an engine that ignores the manual, and it broke those that follow it.
A generated client refuses the whole answer for one unknown word, and so never hears of the wages in the same list. The example engine of 0.4.0 took the word for a failure. It was the only value that any list of an answer had gained since 0.4.0.
The guide now gives each pair a row of its own, and Java has `isPaid()`.

So the one thing to hold is that no answer lacks the outcome, and one did. A caller that named an earlier attempt got a bare `already_spent` for a recorded claw-back, which reads as money recovered.
Every `already_spent` that rests on the ledger now comes from one method, which asks whether it was recorded (`RecordedTest.aCallerThatNamesAnAttemptIsToldTooThatNoMoneyMoved`). `tallyway pay` counts such lines apart from paid ones.

## The sum of an export

A paid payout has two rows, and both had its `amount_minor`, so the first sum that anyone takes was double. The amount is now in the decision's row only. Change rows have it in the new last column `change_of_minor`, since a month's export can hold a cancellation of the month before, whose amount is in no other column. Signed rows that reverse each earlier state would make every grouping add up, but would double the rows and change every cursor.
