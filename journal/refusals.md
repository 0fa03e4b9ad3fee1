# A refusal rests on the lane's log

## The problem

An engine may pay a worker anew when a decision is refused with no receipt, or when a cancellation finds no such id. An audit of
release 0.2.0 found four ways in which those words were false.

| Case | Why |
| --- | --- |
| A node without a bank's key or account form called a paid payout `invalid`. | Accounts were spelt and checked at the door, by that node's files, before any look-up. |
| An id was refused for a retired bank, and paid ten minutes later. | Each node learnt of the retirement from the board. A 5 s wait was meant to let all of them hear, but a node can be cut off for any time, and then lead. |
| A cancellation said "No decision has this id", and the id was then paid. | The request was in the socket of a paused follower. That an id is absent is a fact about one moment. |
| One id was paid twice, once composed and once decomposed. | Ids are hashed as bytes, and the two look the same. |

Each answer rested on something that one node knew at one moment. So the rule is that only a lane's leader refuses, from the
decision itself and the lane's log, once it has confirmed that it is current and whole and has looked the id up. What one node knows or
lacks can only make a decision wait. `intake.Screening` is the one place that judges, and `Issuer.withhold` the one way out.

The options below were weighed by reasoning. None of the losers was built, so there are no figures to compare.

## The banks' terms

| Option | Verdict |
| --- | --- |
| Bar every id that is refused | It is the simplest final fact. But people correct a mistyped IBAN and send the file again under the same ids. |
| Record each refused decision, by its hash | A corrected decision would pass. But a payday that was sent before its bank's form arrived could never be sent again, and every ordinary decision would pay for a second look-up. |
| Put account forms in amendments | The board would need a new rule beside parties that run 0.2.0, and seven parties would record what only the operator uses. |
| **Keep each bank's standing and form in the lane's log** | Chosen. It costs an ordinary decision a look-up in a small map. |

A standing is a count of additions and retirements, so news from any node can be merged in any order. The state machine itself passes
over a decision for a retired bank, since one may have been judged just before the retirement was committed. That replaced the 5 s wait. An
added lane takes no word from an earlier lane until it has that lane's terms, or it could issue an id that was refused just before it was ceded.

Files have no order, so forms needed one.

| Option | Verdict |
| --- | --- |
| The leader's file | A leader that missed an update undoes it. |
| The union of all forms | It never goes back, but a form that was too wide could never be narrowed. |
| The newest modification time | Copying an old file makes it new, and one wrong clock wins for good. |
| Any form that is written while its node runs | [A pack](bugs/pack-brings-back-old-account-form.md) that is copied over the node brings an old one back. |
| **Lane 0 appends a form that the bank has never had** | Chosen. A stale or missing file changes nothing. An earlier form comes back only in new words. |

Lane 0's leader waits a second for offers before it records that a bank has no form. Until a lane has heard either, it issues accounts that have
one spelling, and puts off the rest and every refusal of a slip.

## Terms can change, so only a bar is final

A refused decision can be issued if it is sent again after its bank is added or reopened, or its form is changed. And if a form is narrowed while two copies
reach the leader by different routes, one can be refused while the other is on its way to a slot. The manual at first said both that an engine may pay another way
after `invalid`, and that sending again is always safe. A test that did both had three of three refused decisions paid, one for each kind of term.

The two losers in the first table would each make the refusal final, and each breaks what people do most: add the bank or form that they forgot, and
run the same file again. They would have to give a half-paid file new ids, which is a likelier way to pay twice. The terms' version in every command
would close only the race. So these refusals no longer invite a new id. Their `detail` says to cancel the id first, and a bar closes all of these ways at once.
An engine that ignores that, pays anew and still repeats the old request is exposed for as long as the operator may change the terms.

## Bars

A bar is stored in the id index, under the id's own key, in place of a placement. Whatever carries placements therefore carries bars: checkpoints,
repair, backups, and the pages that an added lane copies. A separate table would have needed each of those again, and a second read for every new id.

A bar takes no slot, which upset three things that count in slots.

- The loop checks only the ids in memory, because the command says below which slot the disk had nothing. Any number of bars can share the
  next slot, so the disk is now also read when that slot is exactly the oldest in memory, and no id is forgotten before its bar is written.
- A lane that has ceded ids waits for its bars to be written before it lists them.
- An index that had fallen back to an earlier flush was found by its slot. The lane's marker now also counts the commands that barred ids.

The answer is `barred`, with no `spendable` field and exit code 1, because the id may be mistyped. A decision with a barred id is refused as `invalid`:
a third reason would make the Java client of 0.2.0 fail on the whole list.

## Unicode

Normalising ids at the door would move every old decomposed id to another hash and lane, and so pay it again. Instead, no new id may be anything but NFC.
Whether another form has a slot is then fixed for ever, so one read in that form's lane settles it, with no lock between lanes. The composed twin of an old id gets
`id_conflict` and not the old receipt, which names other bytes and would fail the client's check.

Only NFC and NFD are looked up. An old id in a mixed form is found by its own bytes alone, and so is one with a character such as the Kelvin sign, whose
NFC is ASCII: an ASCII id asks no other lane. The compatibility forms were left out, since `①` and `1` do not look alike.
