# Witnessing the ledger

## The problem

Stop a cluster, copy the three ledger folders, pay 100 receipts, stop it, and put the copies back. All 100 were paid
again, and `status` saw nothing wrong. The safe restart protects against a minority of old disks, and the founding id against
empty ones. A whole group that is old agrees with itself, so the evidence has to lie outside it.

The behaviour is in [ledger/README.md](../ledger/README.md#an-old-ledger-grants-nothing). The board has since become [a second holder of marks](marks-on-the-board.md).

## Who witnesses

| Option | Why not, or why |
| --- | --- |
| The banks' records | They lack cancellations and transfers in transit, and a bank is asked by attempt, which is what was forgotten. |
| The board, as a write | It has 20 writes a second for everything. Every cancellation would wait for a block, and stop with the board. Seven outside parties would learn the ledger's pace. |
| Each board node, outside consensus | A write to four and a read from four may meet only in a liar. |
| **The pinned watches** | The payment side already trusts them with its claims. They already dial the ledger, so no new route opens. Each has one disk, which the rules below must allow for. |

These were compared by reasoning. Only the last was built.

**One watch is enough to write, so all must be read.** The other way round, one dead watch would stop every cancellation.
A cold start is rare, and already needs every replica. A cancellation also waits for every watch that has called within a second,
so that losing one watch's disk usually loses nothing. A watch with no mark says nothing, and if none has one, the shard waits for a person.

At first "all" meant the pinned watches that the shard's state had enrolled, for fear of a pin that could never call. Seed 809 of 1,000 paid
a cancelled hold: the copy was from before any enrolment, so it listed nobody, and the first watch to call had no mark. An old state cannot say who
has seen its future. So "all" is now every pinned watch, which must be in the trust file anyway. The price is that a new shard waits for them all too.

## A position is not enough

A shard that went back can pass its old index, if it serves before a witness that knew better returns. So each leader begins an *era* with a
random id, a mark names its era, and the state keeps where each era ended. A running hash of the log would say the same, but checking an
old mark would need the hash at every index.

An era for each cold start would be fewer. But a copy may hold an uncommitted tail that the real history overwrote after an election, and then
two histories would share an era and an index. Beginning one costs a warm leader no wait, since claims follow it in the same log.

A cold leader opens only after the witnesses have synced its new era. That closes the window altogether for copies of a stopped shard.
At first that passed over a witness which had been heard and was then silent for a second. One simulated run lost the other watch's disk
just after a rollback, and paid twice. Now every pinned watch must have the era.

A second reading found one more way past it. A leader with no room, or one that is handing over, turns a command away within the call.
That reset the flag which said that an era was wanted, and the same review then opened the shard as one that cannot have eras. A test paid twice that way.

A leader that has just been deposed also sees marks that it lacks. So the verdict is a command in the log, which such a leader cannot commit.

## What "cold" means

| Option | Result |
| --- | --- |
| Every new leader hears the witnesses | Each failover gets slower, and stops for good while a watch is down. |
| Every process hears them once | A rolling restart while a watch is down stops the shard. |
| Any process that has served may lead | A replica that was cut off stays up while the other two are restored. It is the newest of the three, and still behind. |
| **Most voters said within 2 s that they are warm** | Warmth is only in memory, so no disk brings it back. Each confirmed entry is on a majority, which meets that one. |

A new shard gets no exception. A copy taken between its first entry and the board's answer would pass for new for ever.

A peer that does not know the question runs the older release, and counts as warm while the shard is at level 1. A node serves that
question before any other, so a new node that is starting cannot be mistaken for an old one.

## Saying "never" without holding up a grant

Holding the reply until it is witnessed would delay the grants in the same batch, and fill the gateway's places while no watch runs. So the
ledger answers at once, with that one receipt shown as held, and the gateway asks again after 5 ms. It remembers in which entry each recent refusal
arose, so that a steady stream of new ones starves none. The same goes for a bank's rejection and for a receipt that a rival has shut out: whoever
hears `"spendable": false` pays by another receipt.

## After a rollback

Which slots could the lost history have spent? A mark could carry the highest, but grants come after the last mark. The windows that the board has
reserved once the shard has stopped are a bound that needs no witness. The price is that receipts issued during the outage are barred too.

The first design had a new slot state, a new listing and new routes for rulings. Showing a barred slot as *held by attempt zero* needs none: gateways of
the older release answer `in_doubt`, and `doubts` and `doubts settle` work as they are. One trap: attempt zero bears some rail's mark once in 65,536
references, so an older gateway could fence it and report it released. A ruling therefore travels under another number, and the ledger ignores any
settlement of attempt zero.

## What it costs

Measured once on a default local cluster, on eight cores of a busy machine, with the quick compiler only. The cluster was made by the older release,
and its ledger, its watches and one gateway were then upgraded one at a time.

| Request | Took |
| --- | --- |
| One payment, median of 200 | 10.0 ms |
| One cancellation, median of 200 | 14.4 ms |
| The first payment after the leader and both watches were killed, three times | 144, 177 and 193 ms |
| A cancellation with no watch | `in_doubt` after 1.3 s |

No run of the older release was timed beside these. In simulated time, a unit test holds a change of leader with no watch to under 5 ms.

## What the simulator showed

One run in six now stops a shard, copies it, lets it run, and puts the copies back, among the other faults. A steward then follows the manual.
A shard that stops without cause is a breach, and so is any second payment. Seeds 1 to 1,000 pass, with 169 rollbacks among them.

Its first version made seed 17 fail an assertion in MicroRaft, with two leaders in one term. The simulated network had delivered a message from the undone future
to a node restarted 17 ms later, which no real connection can do. The fault now also loses what is on its way to those nodes. Its timing was not changed.

The planted defect that rolled the ledger back no longer paid twice. It now rolls the watches back too, which is the window that the manual states.

Rollbacks are not combined with forged receipts. Of two receipts for a forgotten slot no record says which was paid, and the unsealed one stays in doubt.

## A window of seconds

**This has [since been fixed](bugs/old-ledger-unwitnessed.md).** The promise check's `old-ledgers` plan (seed 7026, e5d47b43, 2,000 a second on an overloaded 8-core machine) had banks execute 248 receipts twice.

1. Every ledger replica was frozen for 5 s while its disk was copied. Both watches found shard 1's leader silent, and dropped their connections.
2. The shard ran on for 5.7 s. The watches' logs show no connection to its leader in that time: it never answered their greeting. Why not was not traced. It must have gone on granting, since no grant waits for a witness.
3. All of its replicas were put back on the copies. No watch held a later mark, so it opened, and granted the same slots again. Shard 0 was caught, as it should be.

The guard's rule is the same as in 0.2.0. The guess that the window is about 0.1 s while a watch runs was wrong: the freeze that makes a snapshot is just what cuts the watches off.

| Option | Cost |
| --- | --- |
| Grant nothing once no witness has called for, say, 0.5 s | It bounds the window, and does not close it. Payments would stop whenever all pinned watches are down, which they now survive. |
| Have a cold shard also hear the gateways, which remember the newest entry that granted them anything | Whoever got a grant knows of it, so only a rollback that also restarts those gateways stays hidden. No grant waits. It needs the mark in each reply to a claim. |
| Take a witness's word on the replicas' loop before claims, and keep its connection through a silence | It shortens this case only. |

None is built. The second looks best.
