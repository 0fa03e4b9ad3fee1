# What a block says that no rule can check

## The problem

Two things in a block were the leader's word alone. Its calendar time set `as_of`, the page's test of a statement's age, the end of a
pinning and the period that `reconcile` reads. And a founding has no signature, so a lying leader could record a false one for a new shard,
which could then never be used. Both were found by reading. The tests written for them failed in 10 of 17 cases for dates, and in both
cases for foundings.

Parties on release 0.2.0 must go on running every block, so neither the block's format nor its rules could change. What can change is
when a party acknowledges.

## Dates

| Option | Why not |
| --- | --- |
| Refuse a date far from one's own clock | With three parties down, one wrong clock stops the board. A leader with a wrong clock costs 1.2 s. |
| Derive the date from the last one and board time | Board time stops when the board does, so the date must be able to jump. |
| Put each party's signed time into its vote | It changes the certificate, which every verifier reads. |
| **Parties tell each other their clocks, and the leader uses the median** | Chosen. An older party ignores the message. |

A follower drops the lowest and the highest of four or five readings, or two of each of six or seven, and allows 10 s beyond the rest. That leaves room
for a liar that tells the leader one time and the follower another. With all seven clocks hours apart, the board still runs at full speed.
Parties that hear different sets of wrong clocks could refuse each other for ever, so the check gives way after seven terms with no block.

## Foundings

| Option | Why not |
| --- | --- |
| The payment side signs the founding | Ledger nodes hold no key that the board knows, and an older party could not run the item. |
| Endorsements by four parties in the item | The same change of format. |
| **A party backs only a founding that a ledger asked it for** | Chosen. The ledger already asks all seven, ten times a second. |

A party that was not asked does not accuse the leader, since its request may be a moment late. It withholds its acknowledgement, and a
leader that really made the founding up times out in 1.2 s. The same requests show a leader that leaves a founding out.

## A block on top of a false one

The first design checked only the proposed block. But nothing makes a leader wait until its last block is carried, so it could have
hidden the false block under a sound one. A party therefore checks every block beneath the proposal that four have not acknowledged.

## The liar that stopped lying

The simulator's liar dated its blocks 1970. The new check refused them all, so its other lies were never tried, and every test of them passed.
Only the test that expects a fork beyond the stated limit noticed. The liar now uses its clock.
