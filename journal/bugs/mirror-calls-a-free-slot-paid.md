# A mirror's payout read paid while its slot was free

**Found by** [the promise check](../promise-check.md), plan `treasury`, seed 94011. Two of 153 returns were lost: the log said `paid` for good, and the ledger had the slots as unclaimed. No money moves at a mirror.

**Cause.** A real bank cannot have executed an attempt that its gateway never sent. A mirror answers for the id, so it can. One gateway gave its attempt back, while a second looked that attempt up and heard "paid".
The ledger rightly ignored the second's settlement, but that gateway told the log `already_spent` all the same. The return then named a payment that was never sent, and was dropped.

**Fix.** After another's attempt at a mirror, a gateway reads the ledger before it answers, and claims the slot anew if it is free. Doing so at every bank would add a round to each payout that a cut site leaves at its bank.

`GET /v1/payments/…` at a gateway went on passing on the mirror's word for an attempt that is held, until [a later fix](a-mirror-is-not-a-bank.md).

**Test.** `MirrorRaceTest` forces that order in simulated time, also for a caller that names its attempt. The first fix told a mirror by its name, which a real bank from 0.4.0 can have, and missed that caller. A second reader found both, and the adapter now says it.
