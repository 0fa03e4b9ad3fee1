# One round at a bank with keys

## The problem

[Early grants](one-round.md) are made only at banks that fence, and no real provider does. The reason was a counter-example. A shard's leader is lost with an
earmark of leaf A, and then receipt B is presented for that slot. Either A was a wrong guess, or the operator signed both and A was paid. Only a fence tells which.

## The verdict

**It can be safe, but keys do not answer the counter-example. They only make its cost a choice.** A right guess needs no fence, since its receipt can be sent again under the
earmark's key. A wrong guess cannot be freed, so the worker whose receipt has that slot waits for hours and for a person, unless the receipt is given up or the key is spoilt.

Nothing is built yet, and it should not be the first step. **A payout at such a bank waits for three rounds today, not two.** `Payer.recordThenAnswer` has the ledger
record `executed` before it answers, [because look-ups lag](idempotency-keys.md#wrong-turns). Early grants alone would therefore leave two rounds. Answering first saves just as much,
and no safety rests on that order. Its price is that a lost gateway's last payments are listed as in doubt until a look-up finds them.
This was read from the code, and not timed.

## The rule

1. An earmark's attempt gets its birth when it is drawn, is not shared, and is the key. Only a bank whose keys live two hours or more gets earmarks.
2. An orphan is held, as it is today. "Not found" frees nothing, and no receipt or cancellation replaces it.
3. The guessed receipt, and no other, may **take the orphan up**. One ledger command makes it an ordinary held claim with the same key, and shares it. It is then resent like any lost transfer.
4. `KeyRule` and `RulingRule` apply to an early grant and an orphan as to any attempt. So a deposed leader's late grant is too old to leave by the time a person may rule.

## The options for a wrong guess

| Option | Safe | Receipt B | Needs |
| --- | --- | --- | --- |
| Free A on "not found", or let B replace it | no | | |
| Send B under A's key | no | | B is usually for another bank, which has never seen that key. At the same bank, the ledger would say that B was paid when A was. |
| Wait | yes | can be neither paid nor cancelled until a person rules, 3 h 55 min later at Stripe | nothing more |
| **Pass B over:** tie the slot to A for good | yes | is refused at once with `spendable` false, and must be issued anew | a new refusal, which the engine and the worker's statement both show |
| Spoil the key: send under it a request that can only be refused, and free A on the kept refusal | yes | is paid after one more call to A's bank | a request that the provider is sure to refuse, and sure to keep. That bank must be up in the first tenth of the key's life. |

Spoiling is a fence made of a key, and is the best for workers. But Stripe keeps only refusals that got past validation, we know of no such request that it promises to refuse, and one that
succeeded would move money. Passing over asks nothing of the bank, and works while it is down, so it is the one to build. It gives up a property that
`EarmarkModelTest` checks today, that no receipt is refused for a mere guess. The two were not modelled together.

## The model

[The model](../experiments/one-round-with-keys/README.md) has two leaves, two attempts, lost leaders, a person and wrong clocks. It found no second execution, and none of a receipt that was said to be
safe to issue anew.

| States searched, with three gateways | One bank | Two banks |
| --- | --- | --- |
| Wait | 3,553,309 | 3,698,126 |
| Pass over | 3,605,159 | 3,751,624 |
| Spoil | 28,003,222 | 29,873,396 |

Each of 16 weakenings breaks a promise. Here "granted" means that the lost leader granted A early.

| Weakening | Counter-example |
| --- | --- |
| No orphans; "not found" frees one; a cancellation ends one (three weakenings) | A is granted and executed, and then cancelled. |
| B replaces the orphan; B takes it up (two) | A is granted and executed, and then told that the slot is B's. |
| It is taken up under a new key | A is executed under both keys. |
| It is taken up without sharing | The first gateway gives its grant back late. A is cancelled, and the resend is executed. |
| **The earmark is drawn again as it is today** | The same. `AttemptNumber.redrawn` may set the shared bit, so sharing changes nothing. It also scrambles the birth. |
| The early send, or the resend, may be of any age (two) | It leaves after 90 minutes, a person rules it rejected, and it is executed. |
| A person may rule on an orphan at once | The ruling overtakes the transfer. |
| Any refusal ends a shared attempt | One copy is executed, and another is turned away. |
| Keys live 90 minutes | A resend arrives after the key is forgotten. |
| Clocks are an hour apart | A person rules too soon. |
| B is passed over with no record | The orphan is released, the slot is open, and B is paid after it was refused. |
| A spoiler may be of any age | A is executed and its key forgotten. The spoiler is then refused, and A is cancelled. |

## The price

The model shows who is stuck. The counts below are worked out from rates and limits, and none was measured.

| An orphan of | Costs its worker |
| --- | --- |
| a right guess | The 2 s of grace, a look-up and a resend. It cannot be cancelled, even if it was never sent. |
| a right guess that is not resent in the first tenth of the key's life, as when its bank is down | The wait for a person. Without the earmark it might have been unclaimed, and paid when the bank returned. |
| a wrong guess | The wait for a person, or a new payout if it is passed over. That holds even if B is a hold, is bulk, or is for a bank with fences. |
| a wrong guess at a slot that stays empty | Nothing, but a person must clear it from the doubts. So too after B is passed over. |

A person may rule once the key's age is a tenth of its life and 91 minutes: 1 h 43 min for keys of two hours, and 3 h 55 min for a day's.

A right guess stands for about one round. With sites 30 ms apart, each change of a shard's leader makes about 180 orphans at 6,000 a second, and about one at Stripe's usual 25.
A wrong guess stands for 0.5 s, so each 1% of wrong guesses at 6,000 a second adds 30. An orderly hand-over makes orphans too.

Guesses go wrong when the log loses its leader, and the round is saved only if that leader and the shard's share a site. So one fault brings both. A decision leaves for its quorum
before its earmark does, so after a clean loss of the site most guesses should still be right. If the log's links fail first, all may be wrong. With the plain wait, 180 of those cost
705 hours of workers' waiting, which is what 30 ms saves on 85 million payouts, or four hours at that rate. The guesser stops at about 1,024 on the way in a lane, and false guesses can make 16,384 orphans in a shard.

## What to build

First answer before recording, and measure three sites with keys. If the remaining round is still worth a refusal that users can see:

| Where | Change |
| --- | --- |
| `AttemptNumber.redrawn` | Draw only bits 1 to 26 again, which keeps the birth and the shared bit. `Guesses` already draws through `BankDesk.newAttempt`. |
| `Guesses.suit` | Also take a bank whose `KeyRule` resends. Skip a bank that has no turn free, since its earmark would only stand and expire. |
| `ClaimState.mayBecome` | Allow `ORPHAN` to become `HELD`. |
| `LedgerRule.takeUp`, new | If the orphan has the presented leaf, bank and attempt, hold it as shared. The command carries the receipt, which the ledger stores as evidence. `share` names no leaf, so it must go on refusing orphans. |
| `LedgerRule.passOver`, new | If the orphan has another leaf and the named attempt, hold it as it is. A gateway asks for this only with a checked receipt, and only if the orphan's bank cannot fence. |
| `SlotState`, `Payer` | Say that a held claim is an orphan, and have `resend` take it up. `BehindOrphan` names the orphan's bank and attempt. |
| The refusal | It waits for a witness, like any `spendable` false. It must not be `slot_conflict`, which accuses the operator, since there is no signed rival. |
| The store, `Reporting` and the watch's check | A passed-over slot is held with no receipt, and differs from the seal. It must be kept whole for ever, be no evidence, and never show A's outcome as B's. The model has no seals, so add them first. |
| Tests | Move the model into `spend` on the new rules, and let `scripts/simulate --keys` lose a leader as it grants. |
