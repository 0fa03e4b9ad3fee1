# A log node that lacked a bank's key called a paid payout `invalid`

**Found by** a code audit of 0.2.0.

**How it showed.** A repeat was refused with no receipt by a node without the bank's key or account form.

**Cause.** Each node checked accounts at its door, by its own files, before any look-up.

**Fix.** Only the lane's leader refuses, from the lane's log, and after looking the id up. What one node lacks can only make a decision wait. See [A refusal rests on the lane's log](../refusals.md).

**Test.** `RefusalsTest.whateverOneNodeLacksItRefusesNoPaidPayoutAsFollowerOrAsLeader`.
