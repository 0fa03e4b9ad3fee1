# The ledger owns outcomes, and the book follows its facts

## The problem

A lane's book heard how a payment had ended by three routes: a note from the node that sent it, the leader's question about each unfinished slot, and a list of changes to returns.
A look-up then asked the ledger, and picked between the two. Forty of the first 366 bugs came from copies of an outcome that disagreed, or from a final outcome that changed.

The notes were also dear. They set off up to 20 rounds a second in the lane, and each payment had its own note on every replica, in the journal of ids and in the feed.

## The design

- A **fact** says that some slots of one run were executed, rejected or cancelled, or how much of one came back. It has a number, a time, and room for who acted and why.
- Every ending passes through `StoredSlot`, which adds it to an open fact. So no command can end a slot and forget its fact.
- The shard's leader closes the open facts at most every 200 ms, by a command that carries its time.
- `spend/OutcomeRule` says what a fact does to an outcome, and what a reader may tell others.
- The lane's leader reads all shards through a gateway, four times a second while it is busy, and replicates what it finds as one command. The book takes it only if it starts at the book's cursor.

## The choices

These were compared by reasoning, unless a figure is given.

| Question | Not taken | Taken |
| --- | --- | --- |
| What does one fact cover? | One Raft entry's settlements. With slow banks at the design load, that is about a fact for each payment. Or a fact that grows and is renumbered, which an export could not follow. | 200 ms of one run. It costs a shard up to five small commands a second, and a fact's time is that of its closing. |
| When is a fact given out? | At once. A rollback that no witness can notice would then give its number to another fact, which the reader would skip. | Once the witnesses or the board have seen it. |
| What does a cursor name? | The era and the Raft index. A reader from a lost history cannot find where the two parted, and reading a return again after its undo invites a second payment. | The generation and the number. All that follows a resumption lies after every earlier cursor. |
| Where do facts begin on old data? | At the upgrade. One replica has applied a command under the old release and another replays it under the new, so their numbers would differ. | At the first closing. The old list of returns is epoch zero, so a book's stored cursor goes on unchanged. |
| Which executions need the check for a late claw-back? | Opening each decision to see. | One bit in its handling. Old data lacks the bit, and so is checked. |
| What keeps a look-up from going back on `executed`? | A replicated note, as before. Or only reading again after 250 ms, which fails when the gateway dies. | The leader remembers the answer, in a bitmap, until the book has the fact. |

## What each change gained

`BookBenchmark` gives 1.8 million payments their outcomes, 1 to 3 s after they were logged. The figures are processor time on one thread of a busy machine, over three runs, with the store in memory.

| For each payment and replica | ns at 6,000 a second | ns at 300,000 | Bytes replicated, at 6,000 | Bytes of pages and feed |
| --- | --- | --- | --- | --- |
| A note each, in release 1ba0dbf7 | 453 to 525 | 1,470 to 2,091 | 9.2 | 6.2 |
| Notes, events and paid pages stored compactly | 559 to 730 | 1,852 to 2,158 | 1.1 | 2.3 |
| Facts in place of notes | 462 to 508 | 507 to 531 | 1.5 | 1.4 |
| Open pages kept in memory between writes | 268 to 322 | 273 to 308 | 1.5 | 1.4 |

At 480 a second the last row is 365 to 460 ns and 1.7 bytes. The 41 bytes of each decision's locked key and bank are not in these figures.

## Wrong guesses

- **That applying a bitmap would be nearly free.** At 6,000 a second it gained nothing over the release. The time went into reading and counting each page again for every write.
- **That the follower could start whenever its node leads.** A restored lane then moved its cursor past the facts of slots that it had yet to get back. `CatchUpTest` found a feed with none of its 3,000 events. It now waits until the lane has its whole history.
- **That an overdue fact could simply be replaced by the gateway's answer.** The log would then stop presenting the receipt, and at a bank whose look-ups lag, nothing else ends the ledger's doubt soon. `LateFacts` presents it again each second, and lets the answer stand only after 20 s.
- **That the notes and the leader's questions could go.** See below.

## What stays

The aim was to delete most of the code that kept the copies in agreement. Only the follower of returns, the sender's check for late claw-backs and the picking of a winner went, and the product has grown.

| Stays | Why |
| --- | --- |
| `Checking` | `at_bank` and `in_doubt` come from the leader's clock and from what gateways attend, so they are no replicated facts. Age limits need a round of the book anyway. It also ends what the ledger had ended before it kept facts. |
| `Notes` | A sender still says that it has given a payout up, or was refused. Those are the log's own state. |
| The file bank's comparison with the ledger | It compares a bank's reports, which may contradict each other, and retells what a rollback lost. Facts are rolled back with their shard, so they replace neither. |
| A look-up's question to the ledger | A late reader would say `paid` of money that has come back. |

## The ledger's start

A replica read its whole store before it served. That took 184 to 245 ms of processor time for each GiB, with the files in memory, against 9 ms to open them.
Every read checks its own checksums, so no answer rested on that. `StoreScrub` now reads the store at 4 MiB a second, after each start and then daily. Damage to old claims is found later than before.

One read still grows with age. A shard that has ever been resumed reads all of its returns once in each life, to count those in doubt.
