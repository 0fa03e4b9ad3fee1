# One lying board party

The manual said that a false certificate takes four parties. It took one, because honest nodes signed whatever Raft handed them. In
the simulator a follower did each of these to the first release:

| The liar | Result |
| --- | --- |
| claimed a higher term, and appended 62 blocks | Board time moved 31 s in 0.07 s, and the honest operator was slashed. |
| sent a `Jump`, and offered an invented state | The others signed it. Twelve seals and three convictions vanished. |
| appended the byte `0x02` | The other six halted, and halted again after a restart. |

What was built is in [board/agreement.md](../board/agreement.md).

## Guard Raft, or leave it

The plan was to keep Raft and check its messages, by hooks in the engine or by a layer around the peer port. Both were worked
through on paper, and neither was built.

| Raft assumes | A liar | A guard would need |
| --- | --- | --- |
| One entry for each term and index | gives two followers different entries with the same numbers, which no later leader overwrites | to truncate a log within a term, which MicroRaft cannot do |
| The leader's commit index, and a follower's acknowledgement | invents either | its own signed, all-to-all count |
| A vote depends only on the voter's log | elects a leader that lacks a block with four acknowledgements | its own locks, and a way to push a block into a new leader's log |
| A peer's files are a state | sends any bytes to RocksDB's native parser | its own copy |
| `Report`, `Reject`, `Join` and `Reconfigure` are true | sets any term, floor or membership | its own restart |

That leaves Raft storing a log that the guard cannot believe. So from level 2 the board orders blocks itself, behind the same
`Replica` interface. The blocks, rules, store and certificates did not change, and nor did the engine that the log and the ledger run on.
The price is a protocol of our own where there was a library, and Raft stays in the board's code for upgrades.

## The rule on forks

Two sets of four may share only the liar, so no rule on four of seven is safe without a bound on delay.

**First idea: one round.** Sign at once on five acknowledgements, or on four after a wait, and let acknowledgements bind later
votes. It can stall for good with two nodes down. The liar gives X to A and B, and Y to C and D, and falls silent. E and F, now crashed, may
have made five for either, so no later leader can choose. It also needs a voter's claim about its last block to be proved, and the proof of
a term's first block is the votes of that term, and so on backwards.

**Chosen: two rounds.** Only a carried block binds anybody, and its four signatures are the whole proof. If both X and Y were carried, neither
can have five holders, so either may be chosen. This costs one more hop and one more sync.

**The holders wait, and not the signer.** A signer that waited on its own could be cut off just after hearing four holds, and sign while
its fellow holders heard the dissent. That is a split of one and five. When each holder waits, any one quick link across the two sides is enough.

`board/model/forks.py` searches every way in which six honest parties can vote on one height in two terms:

| Rule | Combinations that fork | Of those, with no split of three and three |
| --- | --- | --- |
| as built | 575 | **0** |
| no wait on four | 575 | 575 |
| four holders are enough at once | 3,032 | 2,369 |
| locks do not bind the next term | 15,808 | 14,662 |
| a party may hold against its own acknowledgement | 20,261 | 13,336 |

The model leaves out chains, restarts and more terms. The simulator has those, and a test there shows that the split does fork the board.

**A quorum of an ended term locks nobody.** If it did, a liar could complete a quorum in secret and show it just after each new leader had
chosen its block. With two nodes down, that would spoil every term.

## Against five of seven

| | Four of seven, as built | Five of seven (PBFT, Tendermint, HotStuff) |
| --- | --- | --- |
| Crashes that it works through | 3 | 2 |
| With one liar, further crashes | 2 | 1 |
| Liars that cannot fork it | 1, unless the others are split three and three | 2, whatever the network does |
| Safety rests on timing | yes, on a round trip of 150 ms | no |
| A block takes | two rounds, and 150 ms more with only four | two or three rounds |
| A certificate | four signatures, as every released verifier expects | five, or two liars and two misled parties still pass old verifiers |

Five of seven gives up the third crash, which promise 5 and the product's brief require. Four of seven gives up safety in a split, and against a second
liar. Neither helps with time, censorship or false copies, which need the same defences in both. With eight parties, five signatures would
survive three crashes and one liar with no assumption on timing, so that is the change to make if the genesis ever changes.

## Time

A node's limit on board time rises with its own clock and stops 2 s past its last certificate. That one number replaced two rules. A separate
bucket of 2 s and a separate limit on uncertified time would have allowed 4 s at once.

A block that four have acknowledged is exempt, though it may not be certified. Otherwise a node that had lagged could never help to decide
it. It raises that node's limit too, or the liar could spend one half of the board's saved time and then the other's.

A follower whose limit is behind makes the leader wait, the wait becomes the next gap, and the follower waits as long again. So the leader counts
only three quarters of a long wait, and the lag dies away.

## Copies

A status commits to the lists, but not to dockets, foundings or the allowance. Adding a digest of the store to the status would have changed what every verifier reads, and
a digest that can be kept up block by block is either forgeable (a sum of hashes) or kilobytes a write. With one liar, two parties that agree are
enough. So the copier names a height a little ahead, each party stops there for a checkpoint, and two equal digests stand in for a certificate. Most nodes
never need this: they replay blocks, found by walking back from a signed hash.

## Censorship

Comparing queues cannot work, since a flood can fill a follower's and not the leader's. Instead a follower insists on a few items, and the leader has a
line for just those, so leaving one out is never an accident. Each node presses what the others insist on, so a client needs to reach only one honest
node, and a liar cannot blame a leader for an item that it kept from it.

A leader could take exactly what is insisted on, and leave out thousands of answers. Hence the rule that needs no item: no leader stays while a demand
stays open for a third of its deadline.

## What the simulator's liar found

The first 120 seeds failed 6 times, and the next 200 once. The fourth finding came with seeds in which the board is idle, and the last two from runs of 10,000.

1. **A seal that was in was never confirmed.** A follower passed on the leader's "no room" without looking at its own state. It now judges such items itself.
2. **A silent liar stalled an honest leader.** The leader asked two parties for a block. One did not have it yet, and the liar let the call run to its timeout of
   2 s, by which time the term was over. The two requests are now independent.
3. **The check on stalls was wrong.** The run made honest leaders hand over before their first block, and then blamed the board for making none. It now
   applies to spans with no such hand-over.
4. **A slow leader kept a damaged node from repair.** The copier named a height eight blocks ahead and waited 3 s. At two blocks a second it never came. It now waits while the
   board draws nearer.
5. **Quick changes of leader starved the board.** A new leader with no items waited 250 ms for its first block, and nodes with an old certificate took no items. It now
   makes one after 50 ms.
6. **A stall lasted 3.2 s.** The limit had doubled to 2.4 s, and with two nodes down the next leader took 0.8 s over its first block. The first step is now to 1.8 s.

Reading found two more. Each of a liar's stalls doubled the next timeout, so it could have stalled for 10 s; now only failures in a row do. And a
node whose blocks the board had left would have copied the other history and signed that; now it halts.

An upgrade under load, on real processes, found one more. The last node to be upgraded deleted Raft's directory while its log was still preparing a file there, and halted.
Those files now stay until the next start.

## Is each defence needed?

With those fixed, seeds 1 to 10,000 pass. In 3,341 of them two more nodes crash. `experiments/board-defences/weaken.py` removes 23 defences one at a time, and
a seed among the first 310 fails for each.

| Without | Breach |
| --- | --- |
| a node's own clock; the cap on saved time | `HONEST_TIME` |
| running a block first; the check on its calendar time | `ONE_HISTORY` |
| five for signing at once; the wait on four; heeding dissent in it; holding only one's own line; binding locks | `ONE_HISTORY` |
| two witnesses to a decision; two donors; the check of a copy's digest; suspecting each restart | `ONE_HISTORY` |
| the check of a term's votes, a quorum, a leader's signature or a party's | `REPLACED_IN_TIME` |
| the limit on a stall, or on slow time; the leader's line for what is insisted on | `REPLACED_IN_TIME` |
| voting against a censor; judging a leader's refusal | `UNCENSORED` |
| starting Raft only on two parties' word | `NO_HALT` |

At first seven of these went unnoticed in 100 seeds. The liar now knows which parties are far apart, gets sound items of its own, and meets idle boards. And the check counts a block
that the liar *could* have had signed, since it seldom picks the right party at the right moment.

Some defences are not in that list. Voting at once against a caught leader only saves the wait for a stall. The two rules on deadlines need longer runs, so `CensorshipTest` has them. Clients'
changing of nodes for status reads and for the oldest demands has no test that fails without it.

## What it cost

One run each, with every node on the same 8 cores of a busy 32-core machine (load 70 to 130). `experiments/board-defences/confirmation.py` timed
about 90 blocks for each figure in [the manual](../board/agreement.md#what-it-costs), on an otherwise idle cluster.

`scale flood --kill` on a log of 4 million leaves had all 200,000 demands answered in 244 s, at 17.8 writes a second. Three board nodes
and a log replica were killed halfway, and that caused the run's only change of leader.

## A false founding

A founding carries no signature, so a lying leader could record a false first one for a shard that has none. A party [now backs](bugs/leader-records-false-founding.md) only a founding that a ledger asked it for.

## A drill in which nobody lied

Under load, `party_rewrites` once failed with "the party never got to lie". By reading, a node can catch up from honest parties before the liar has
answered. The run kept no node output, so that is not confirmed. The drill now loses two more disks, up to five times, until a lie is told. The first
version of that would have wiped a poisoned store unseen, as a second reader found, so every honest node is audited between turns. Any false answer
counts as a lie, so one pass does not show that a false copy was offered.
