# A finished payout can need a person

## The problem

Only an unfinished payout could be listed for a person. Three faults were therefore settled by a guess, or not at all:

| Fault | What the log did |
| --- | --- |
| A hold is cancelled, and a logged `pay` names it | It cancelled the `pay` in silence. |
| A gateway or the engine holds a claw-back's receipt while its payment comes back | Nothing. The worker lost money that they never had. |
| The book has a return from release 0.2.0, and the ledger does not | It took the ledger's word, though a rollback may have lost the return. |

## The `pay` whose hold failed

| Option | Why not |
| --- | --- |
| Cancel it | At a bank that carries only payments, the hold was money never sent, and the worker is owed it. |
| Send it | At a bank that takes holds, the worker still has that money, and would get it twice. |
| **Stop it, and list it as `awaiting_ref`** | Chosen. The log now cancels only what takes money. |

A new `pay` that names such a hold is still refused, since the engine hears of that. A new reason would have said more, but the released Java client throws on one that it
does not know, and this case is common enough to stop an engine's feed.

## The late claw-back

| Option | Why not |
| --- | --- |
| Have the ledger check the `ref` at the grant | It closes the gap, but the two slots are often in different shards, and the ledger cannot read decisions. |
| On each return, search the account's later entries in every lane | It also finds claw-backs that ran before the return. It needs a cursor in each lane for each other lane, and the reservation of amounts will give that index anyway. |
| **Ask the rule once more before the book takes the claw-back as paid** | Chosen. |

A return that came first is visible by then, so none is missed. If the named payment's fate cannot be heard, the claw-back stays unfinished and comes round again, so a crash
loses nothing. At the age limit it is listed anyway. The leader now decrypts each decision that it finds paid by asking the ledger. A payout that is answered on its first trip and has no `ref` costs nothing more.

A return that comes after the claw-back is not listed. The feed has both events.

## The list

A page of the book already stores remarks for finished slots, so a reason there needed no new format. It forgets a finished slot's bank, and the first plan was to store
that again. Reading it from the slot's handling when the list is made was shorter.

Such a payout leaves the list when a person resumes it by its id. Resuming a whole bank passes it over, since that is done without reading each row.
