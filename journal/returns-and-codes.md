# Parts of returns, banks' codes, and a list of changes

## The problem

The ledger kept one bit for each payment that came back. So 5.00 back of 125.50 made a payout `returned`, which invites paying all of it anew, and a reversal of 99% at Stripe left no trace.
The log found returns by reading all of them every 2 s, so it could not see an undo, or a return after one. A rejection's code went to the ledger in a call of its own, which was made once, from another loop than the settlement.

## Counting a part once

The same money can be reported by a gateway, by `reconcile` from a statement, and by a person, each of them any number of times, and they share no name for it.

| Option | Result |
| --- | --- |
| Add every amount | A rerun of `reconcile` doubles it. |
| Keep the largest running total | Right for Stripe. But `reconcile` sees one statement, and two parts on two statements would count as the larger. |
| Add amounts with different ids | Stripe's reversal and its line on the statement have different ids, so 60% back would read as all of it. |
| **Add within a source by id, and take the largest source** | It can only count too little, when two sources each saw a different part. Too little leaves the outcome `paid`, which invites nothing. |

The ledger does not know a payment's amount, and adding it to each claim would cost every payment for the sake of a few. So a part carries the amount of its payment.

A watch's signed outcome keeps its bytes unless a part is back. Saved statements therefore still verify, and an older verifier loses only the word that it cannot read.

## The list of changes

Each shard numbers its changes, and a gateway's cursor holds one number for each shard. Numbering across shards would need them to agree. The Raft index would do as a number, except that it goes back after a rollback,
and a stored cursor would then skip changes. So each resumption starts 2^36 higher.

Release 0.2.0's bits need numbers too. Giving them out when the store opens would be wrong: replicas stop at different points of their log, so each would number them differently, and a cursor would not survive a change of leader.
The leader sends one command for it instead, and until then the old bits are read as they are.

## The code of a rejection

The code now travels in the settlement's own command. The log records a rejection once, so a code that came a moment later, or was lost with a ledger that was out of reach, was gone for good.
Rejections that 0.2.0 stored have their code and words as one line. They keep that line and get no `bank_code`, since "Sorry, closed" cannot be told from "AC04, closed".
