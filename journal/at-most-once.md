# At most once, in one module

## The problem

A review of release 0.2.0 counted 30 files and 5,833 lines that "paid at most once" rested on, and no page that named them together. Reading them showed how that had begun to cost.

- One type, `Held(Doubt)`, meant five things, told apart by an age of 2^53 - 1, an attempt of -1 or 0, and an empty bank name. That was so that a 0.1.0 gateway would misread them safely.
  The age itself meant "since the grant" when it was over 2 s and "since last attended" when it was under. Its comment said that no promise rested on it, while a person's ruling did.
- The two exhaustive models shared no code with the product. They proved a description, and the key model had no person in it.
- 4 s + 5 s < 10 s was a safety condition that lived in three private constants and their comments.

The missing person was a real fault. A ruling of `not_executed` was taken as soon as the ruling gateway's clock said that the key was too old to resend. But the manual allows another gateway's clock to lag by 30 minutes,
and its request an hour to arrive. With the person added, the model finds a paid transfer whose claim is free (`RULING_ONCE_RESENDS_END`). An attempt that had never been shared could be ruled on after 10 s,
though its first send has the same hour.

## The shape of the rules

| Option | For | Against |
| --- | --- | --- |
| `(state, command) -> (state, reply)` on records | The plainest to read, and to put in a model. | Two or three objects for each payment, on a path that is being rid of them. A stored claim also carries things that no rule reads, such as its time of grant. |
| Functions that only return a verdict, with the ledger making the change | Nothing is allocated. | The changes of state, which are what must be checked, would stay outside the module and outside the models. |
| **A `Slot` interface that the rule reads and changes, and an enum for the verdict** | The rule allocates nothing, one object can walk a batch, and every change passes one check. The models hand it a slot of five fields. | It is not pure in the strict sense. |

The third was chosen. No speed was measured, and none is claimed: the store still makes one record for each claim.

`ClaimState` is an enum and not a sealed interface, since a stored state has no data of its own. The ledger's replies do, so `SlotState` is sealed, and gained `AtBank`, `Forgotten`, `Unwitnessed` and `BehindOrphan`.
An attempt's bits are known only to `AttemptNumber`, but lists and the store keep the bare `long`. `BankWord` repeats the constants of `BankAnswer`, because outside adapters are compiled against that enum's package,
and the module must not import the gateway.

`PayerRule` was first meant to be one function from a payment and an event to a step. Most of what such a function would have read is about waiting, on which no safety rests. So the waits went to `RivalWaits`,
and the rule is one small function for each kind of answer.

**A halt in a replicated rule stops every replica, and again at each restart.** So the checks are only on states that no command can bring about, and `LedgerRuleTest` tries every command, sensible or not, in every
reachable state to show that. A first version refused a claim under the reserved attempt number 0 while decoding it. That would have changed how an old Raft log replays, so such a claim is now held for a person, as it always was.

## Rulings at a bank with keys

| Option | Result |
| --- | --- |
| Wait only for shared attempts | Leaves the first send, which a gateway whose machine slept may make up to a tenth of the key's life later. |
| Count the wait on the ledger's monotonic clock | Needs no calendar, but starts again at each restart of the shard, and the wait is hours. |
| **Wait, for every attempt, until a tenth of the life, the skew, the transit and a minute have passed since its birth** | One sum, which is also the one that bounds the key's life. At Stripe it is 3 h 55 min, where it was 2 h 24 min for a shared attempt and 10 s for another. |

The cost is small, since the log resends a lost payout by itself, and `executed` and the bank's own answer never wait.

A ruling of `rejected` also invites a new payment, and was taken whatever the bank said. It now needs the bank to answer, and not to have the transfer under way. Two doubts could then never end: a file that the bank
confirms it has lost, and a rail that is gone. `--overrule-bank` is for those. It never frees a receipt, and does not shorten the wait for a key.

## Orphans, and banks that nobody serves

A slot with an orphan read `unknown` for as long as the orphan lasted, because without the sealed leaf a wrong guess cannot be told from a payment. With its bank down that was for ever, and one such slot made the log's lists answer 503.
Saying `in_doubt` from the start would give an event for every wrong guess that a sweep clears within a second. So it is `unknown` for the 2 s of any claim's grace, and `in_doubt` after that.

A note that a bank has a transfer never expired. Once a retired bank was taken out of the gateways' settings, nobody asked about it again, and its payments stayed `at_bank` with no alert.
The ledger now drops a bank's notes once no gateway has swept it for 10 minutes. A time for each note was the other option, but a file bank has millions, at one byte each.
