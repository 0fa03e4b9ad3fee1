# The seeded simulator

The problem: show that the promises survive faults in combinations that nobody thought of, cheaply
enough to try 100,000 of them. All figures are measured, on a shared and busy machine.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Replication | The in-memory group, whose leader a test picks; the real engine | The real engine, on an in-memory file system. Elections, the safe restart and repairs are where timing matters. |
| Between roles | Fakes of each API; the real routes and clients over simulated HTTP | The real ones. It needed three route classes made public and one real timer removed. |
| Deadlines | Scaled down; real | Real. Election and call time-outs do not scale with the genesis, so a scaled run says nothing about promise 8's 10 s. One run in eight outlasts the seal deadline. |
| Signatures | Fake keys; memoised checks | Real signing. A signature that the same thread saw made is not checked again. It is done by reflection, so that the product has no switch for its verifier. |
| Stores | Real files; stores in memory | In memory, each named by a small file in the node's tree. The engine's export, copy and swap run unchanged on those files. |
| Promise 8 | Wait for a conviction; judge each seal | Any late seal is a breach unless the faults explain it, whether or not anyone files. The outage is worked out without asking the nodes, or a node that recovers slowly would excuse itself. |

A seed takes about 0.2 s of CPU. The full traces of 120 seeds were identical in two separate JVMs.

## Runs

| Version | Seeds | Failed |
| --- | --- | --- |
| Random faults only | 100,000, in about 13 minutes on four 8-core virtual machines | 0 |
| With ordered faults, ambushes, second copies and full disks | 100,000 | 3 |
| The same after both fixes, with one ordered fault sharpened | 100,000 | 0 |

Counts were kept for 97,500 of the last run's seeds. They made 4.9 million transfers, and 5,096 seals
were late after an outage that explains them. With no such outage, one seed had 3 to 6 s to spare and
every other at least 6 s.

A real run found what no seed could: a race between threads in the board's `Tips`.

## Bugs found

The first 100,000 seeds found nothing. The second, with ordered faults, found two bugs in three seeds.

- **An honest operator was slashed** (seeds 31253 and 58281 of that version). A lane lost the board
  three times for 9 s, with 2.6 s between, and used neither gap. A call to the board asked each of the
  7 nodes once, 0.4 s apart, and then waited 3.4 s for the last to time out, asking nobody. A window
  reserved just before the first cut stayed unknown to the log. The call now goes round again while
  any node is silent. The two seeds went from 1.5 and 2.3 s late to 19.7 and 18.7 s early. Archive
  calls still ask once, since repeating a large page would swamp a slow server.
- **A donor halted** (seed 89739). An export's directory was named by the borrower's id. A request
  that came again after its release started a second export there while the first was being deleted.
  The donor now numbers its exports itself.

Two more things came out of building it:

- `Failover` hedged on the JDK's shared timer thread, so the archive client could not be replayed,
  and ran continuations off its loop. It now uses its HTTP client's loop.
- A wrong guess, worth keeping. Reading the log's rule that two replicas must agree on a seal
  suggested an honest slash: one replica of three is copying a long history, and another dies. A
  fault was added for it, and 4 of 1,000 seeds slashed the operator. Two fixes were tried: sealing
  alone when every peer that answers is under repair, and letting a replica without its state stand
  for election as a last resort. Neither changed one seed. The engine counts a copying replica
  towards no quorum, on purpose, so the lane had none and `missed_seal` was the right verdict: the
  check's model of an outage was wrong. Both fixes were dropped, the model was corrected and checked
  again against the engine, and the case is in the manual's table.
  It is the practical reason for five replicas: with three, a second
  failure during a repair of hours costs the bond.

A reading of the ledger, gateway and log cores for double payments and lost receipts found nothing.

## Would it notice?

A run of zero failures means little until bugs are planted. Each of these went into the product alone,
for seeds 1 to 300.

| Planted bug | Seeds that failed |
| --- | --- |
| The ledger grants a held claim again | 297 |
| The ledger forgets the fate of a shrunk claim | 210 |
| The archive persists without a sync | 104 |
| A hold is taken once sealed, with no vouch | 60 |
| A receipt leaves before the quorum has it | 43 |
| The id index persists without a flush | 24 |
| The ledger takes a settlement for any attempt | 17 |
| The log skips the look-up of older ids | 15 |
| A claim is released when the bank has not seen it yet | 8 |
| The ledger persists without a flush | 3, later 7 |
| A follower acknowledges before its sync | 2 |
| No safe restart | 1, later 20 |
| Followers never relay seals | 0, later 1 |

The last two need faults in a certain order, which chance seldom gave, so such orders are now drawn
on purpose. The first try at one paused the follower that should fall behind, and caught only 2: a
paused process still gets its messages when it wakes. Cutting it off caught 20.

The first tests of the checks planted their defects in a seed with faults, and one broke as soon as
a refactoring shifted the schedule. They now run without faults, and every run ends by presenting
each settled receipt again, so a lost claim always shows.
