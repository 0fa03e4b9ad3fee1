# A hold or claw-back follows its ref

**Problem.** `ref` was only text. A claw-back took 80.00 after the payment that it named had been cancelled. After a bank's outage, 25 of 40
claw-backs reached the bank before their payments, since each lane works off its own backlog. A `ref` could name another worker's payment, or nothing.

The named decision may be in any lane, and its outcome is in the ledger. The options were reasoned, not measured.

| Option | Why not |
| --- | --- |
| Gateways enforce it | They know slots and not ids, so a receipt would have to carry the named slot and its key. It would not bind the operator anyway, who can leave `ref` out. |
| Log a follower in the lane of the id that it names | Its own id would then have two possible lanes, and could get two slots. |
| The named lane tells the follower's lane when it is done | It needs a stored list of waiters, that list's hand-over on growth, and a waiter on an id that does not exist yet. |
| Check once, and store "may go" | A claw-back can wait hours for its bank after that, and its payment can come back meanwhile. |

**Chosen.** Nothing is stored but the queue in which a payout waits. `RefRule` is a pure function of the follower and of what the ordinary look-up by
id says about the named decision. That look-up already follows ids across lanes, growth and Unicode forms. The rule is asked at the door, by the node
that took the payout, and by the leader before every trip. The leader reads the `ref` from the decision itself, so payouts that 0.2.0 logged, and those that a
person resumes, are held to it with no migration. A list with no `ref` pays one comparison for each decision.

Waiting payouts have a group of their own for each bank, so a slow look-up holds up no other payout. The leader looks at 512 of them every 250 ms at
most, unless some can go. The later [cap on claw-backs](reserving-parts.md) fitted as one more question to the named lane, between "go" and the trip.

## Every way to a gateway

| Way | What closes it |
| --- | --- |
| The first trip | `Followers` judges it, after the named decision's own result if both are in one request. |
| A new leader, a dead node's payouts, a resumed one | `RefSifting`, before each trip |
| A repeat | It is reported and left to the leader. A trip from there could start after the age limit's stop. |
| Presenting one that is in doubt | `RefSifting` too. These were at first let through as "gone already", but a gateway that finds that the bank never had the attempt makes another, perhaps hours after the payment came back. |
| A guess | None is made for a decision with a `ref`. |
| The receipt in a `pending` answer, a look-up or a list | It is cut to its public part. |
| The same decision sent to `/v1/decisions` | `retry`, until a gateway has had it or it may go. |

Cutting the receipt has a price. Until the payout is sent, its engine can check that the operator signed a slot, and not that the slot holds this decision.

## Edges

- An id that has a slot is never refused for its `ref`. The named payment may have come back after the claw-back was executed, and a refusal invites a second one.
- A `pay` whose `ref` names nothing waits, because that may be a hold that has yet to arrive. A `pay` that names a hold which was never executed is cancelled, since it would give back money that was not held.
- The library does not retry `awaiting_ref`. A list is answered whole, so a claw-back beside its own payment would keep that payment's receipt from the caller until the time ran out.
- A gateway answers a moment before the ledger knows. So where the named decision is at its bank, an engine's request reads it again after 250 ms.
- The log cannot open a decision of 0.1.0. Its tag still shows the bank and the account. Its currency goes unchecked, which seemed better than blocking every claw-back of an old payment.
- A leader that lacked a bank's key at first answered for that bank's decisions as for those of 0.1.0. A claw-back in another currency then went, and a `pay` that named a cancelled one was refused, and paid under the next leader. It now gives no receipt at all, which counts as no answer.
- Money that comes back after the check, or after a receipt was given, stops nothing. No design can close that, since it may also come back a day later.
