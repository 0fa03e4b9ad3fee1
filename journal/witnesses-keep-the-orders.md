# The witnesses keep the orders

## The problem

A shard's marks show that a rollback has lost something, and not what. Grants can be rebuilt from the banks' statements. Orders cannot, so each kind had been given its own partial copy in the log.
The log may be down just when the order is given, and each copy left a case that had a test:

| Order | Its copy | What was left |
| --- | --- | --- |
| A freeze | The log node offered it to the lanes again, from memory. | Lost if that node restarted. Seed 950019 of `--freezes` paid under it. |
| A cancellation | The log noted its own first, and read the others as facts. | One that went straight to a gateway was paid after a ruling of `not_executed`. |
| A ruling's or return's record | The gateway waited 3 s for the log to copy it. | Lost whenever the log was silent. |
| The lifting of a parking | The gateway guessed it from a ruling. | It came back beside a held attempt. The guess also lifted parkings that nobody had lifted. |

A resumed shard also took the log's word that it had every freeze, or 5 s of the log's silence.

## Options

These were weighed by reasoning, and only the last was built.

| Option | Why not |
| --- | --- |
| Confirm an order only once the log has it | The operator could veto a cancellation or a return, and no freeze would succeed while the log is what is broken. |
| Put orders on the board | It takes about 20 writes a second, and keeps them for ever and in public. |
| Only count orders on the board, as for returns | It is safe, but every rollback then needs a person for the freezes, and cancels every waiting payout. It is the fallback. |
| **The pinned watches keep a chain of results, and the board its head** | Chosen. Each confirmation already waits for those watches or the board. |

[The ledger's page](../ledger/README.md#orders-outlast-a-rollback) has the rule. These are the reasons for its details.

- **Results, and never requests.** A cancellation that met a grant would succeed on a copy that lacks the grant, and the reissue would pay twice. So a link says `cancelled` only of a slot that ended so, and otherwise holds a wish.
  The results are noted where the state changes (`StoredSlot`, `ParkedSlots`), so a new command cannot forget to.
- **No result lifts a bar.** A slot that was freed may have been paid since. A replayed cancellation keeps its bar too, so a bank's late execution is still asked for again.
- **The board holds a hash beside the count.** Numbers are used again after a resumption, and a stale watch can offer the right count of the wrong links. The note takes at most 62 of its 64 bytes, and the board does not read it, so no new level was needed.
  Eight bytes of hash are enough, since nobody without the key can make a link.
- **A second hash names the last link that concerns freezes.** Without it, any lost ruling would stop the shard until a person had checked freezes that had not changed.
- **A replay makes new links.** The first idea was to adopt the lost links in place. But a rolled-back shard takes freezes from gateways, and may commit its backup's Raft tail, so its chain has often forked before a person comes.
- **The links are staged first, and replayed in the entry that raises the bar.** Before that entry, their facts would get numbers that the log has passed. After it, a crash could leave a serving shard with half of them.
- **A watch gives up links only to a serving leader that covers its mark and has just committed an entry.** Otherwise a stale leader could wipe the only copy.
- **The chain has calls of its own.** Inside the witness's call it would have needed a second format for a ledger of 0.4.0, on the path of every grant. A watch of 0.4.0 never makes these calls, so it never counts, and the board is hurried in its place.
- **Slots are stored as stretches,** and not as a bitmap for each run. A whole batch takes a few bytes either way, and a lone slot takes about 6 in place of up to 128.

## Wrong guesses

**"The chain is whole if it reaches the board's count."** The board is up to a second behind. A cancellation of that second is confirmed by two watches, and if those go back with the shard, the count matches and the order is gone.
Making each cancellation wait for the board would close that, but every later fact would wait for a block too, and steady cancellations would take a mark in every block.
So the shard checks the watches instead: all but one must hold a mark that is no older than the board's. A site that was restored whole is therefore never sure of its cancellations, and `not_executed` cancels there.
Freezes are rare, and do wait for the board. So the note alone speaks for them.

**"A ruling of `not_executed` can just be turned into a cancellation."** If the backup holds an attempt, that ruling only lifts the bar, and the slot is freed later by the bank's word. So the rule is on the freeing, whatever causes it, and such an attempt is not sent again.

**"The gateway's wait for the log was the only cost of an admin's order."** Its record needed no witness at all. It now needs two watches or the board, like the return that it may lead to.

## Forgotten freezes

Old lifted freezes are swept away. Any node may freeze alone, so a sweep had to spare every freeze that stood in any copy, and a very old backup brought a lifted one back.
A `Roll` now names each forgotten freeze in 8 bytes, which leaves room for 500,000. It is a setting named after its own content. Inside the sweep's one setting, the ids would have been lost whenever two nodes swept at once, and would in the end have outgrown a command.
A new freeze skips the ids on the rolls. What release 0.4.0 had already swept is on none.

## Cost, and what is left

A grant adds no link, and waits for nothing new. Each watch makes about 12 more calls a second to each shard while idle. `freeze` takes one block longer, and says `unknown` as soon as the board is out of reach, though the money has stopped.
Links are kept for ever, and a watch reads its copy once as it starts.

Returns are not replayed. The board counts them already, a shard that lost one says `unknown`, and a return can be recorded only after its payment has been ruled executed. Their records come back in the feed, which tells the person what to repeat.
The log still copies the shards' acts twice a second, which serves when the watches are lost too.

An order that no watch has is [lost with the shard](../docs/limits.md#an-order-can-be-lost). The shard then fails closed.

## Tests

`KeptOrdersTest` runs real ledgers, watches' files and a board with no log. `OrderFileTest` and `FreezesTest` in `ledger-api` are seeded. In the simulator, the person who rules now knows of no cancellation, and vouches for the freezes only while none is missing.

Of 340 seeds of `--site`, `--freezes`, `--brakes` and `--anew`, with about 170 resumptions, none paid twice or under a freeze. Two stalled:

| Seed | What happened | Whose fault |
| --- | --- | --- |
| 19 `--brakes` | A shard that was not sure cancelled a reissue, and the engine issued it again under the same id. | The simulated engine's. It now makes a new id. Since that stall was all that showed a cancelled reissue, each must now follow a ruling of `not_executed` in a window that may have lost cancellations. |
| 73 `--freezes` | An order to freeze timed out at a node that was cut off. Its repeat was lifted, and the first then froze again under a new id. | The log's. See below. |

## A resumption from before the chain

Release 0.4.0 resumed a shard without getting any order back, and its bar outlasts the upgrade. Yet only a resumption under 0.5.0 cast doubt on cancellations. So a ruling of `not_executed` on such a slot still freed it, and a payout that had been cancelled and issued anew could be paid too.
The command that begins the chain now puts every barred window in doubt, as a resumption that is not whole does. That command is new in this release, so older entries apply as they did.
A slot that was freed under 0.4.0 and is still unclaimed is cancelled when it is next presented, since nothing shows whether its ruling was sound. The cost is that such payouts must be issued anew. A shard that was never resumed notices nothing.
`LedgerMachineTest.aShardThatResumedBeforeItKeptOrdersPaysNothingThatARulingFrees` has the three cases.

## What a second look found

**A replayed cancellation could read `cancelled` of a payment that was made.** A bank that takes files may execute an attempt after it was released and its receipt cancelled. A resumed shard therefore hides unpaid endings until each such bank has told it again.
But it waited only for the banks that its backup knew. That was enough while every ending came from the backup, and not once the chain brought later ones. The chain now names each such bank as the shard first hears of it.

**A late order froze again.** At first the simulated person was made to lift such strays, on the argument that a node cannot tell a late order from a new one. It can tell that it has itself held the order for seconds.

| When an order finds its id lifted | Result |
| --- | --- |
| Always freeze under a new id | It stops payments that a person has just let go, and tells nobody. |
| Always answer `unknown` | A node that merely missed a lifting no longer stops the money at the first order. |
| Freeze only if the caller is still connected | A cut hides that the caller has gone. |
| **Freeze if the order is under 1 s old, and else answer `unknown`** | Chosen. The node keeps what it learnt, so a repeat freezes however slow it is. |

With the board down, a shard also withheld its word that an id was lifted, so a node that had missed the lifting stopped nothing. That word now waits for no block.
An order that is held up before it reaches a node still looks new. The freeze that it makes is in `status` and `freeze --list`.

**A killed gateway's last word kept a bank waiting for the seal.** The watches' new calls shifted the schedule of `EnrolmentsTest`, and it failed, as it already did for 17 of 60 other seeds. Moving its restart by 500 ms only hid that.
A dead gateway's enrolment can overtake its successor's, which takes it back a second later, and the others took another second to hear. A gateway that waits only on another's word now asks four times as often. The overtaking itself remains, since nothing orders two processes of one name.

On real processes, a ledger of 0.5.0 paid, cancelled in 0.13 s and froze beside watches and a board of 0.4.0. A backup from before the upgrade got the later freeze back, and granted nothing until a person had checked.
With all seven board nodes stopped, a payment that was sent 70 ms after a freeze was refused, and the freeze was answered `unknown` after 3 s.
