# Marks that wait for no block

## The problem

A shard's [mark on the board](marks-on-the-board.md) travelled only in blocks. That showed in two tests that were marked as expected to fail.

| Fault | Why |
| --- | --- |
| Beside a stopped watch, a burst of demands held payouts up for 1 to 3 s. | Each grant waited for two marks, and those came once a second. |
| A board that was short of processors stopped payouts for minutes. | Only a block renewed the lease of 15 s. |

## What each change gains

| Change | By itself |
| --- | --- |
| Marks come every 250 ms beside a backlog, and not every second | 4 marks a second, where there was 1. Demands keep 16 blocks of 20. It does nothing for a slow board. |
| Each board node syncs a **note** of the mark by itself | With no block taking a mark for 25 s, and one of two watches stopped, every grant after the first leaves in under 100 ms of simulated time. Before, none did. |

On real processes, one of two watches was killed, and the board's processes were stopped for 240 ms in every 320. `tallyway bench` sent 100 payments a second for 15 s, with no demands. The cluster shared four crowded cores, and the earlier build also lacked other changes. The runs are in their order, and none had a wrong answer.

| Build | Median wait, ms | Longest, ms |
| --- | --- | --- |
| with notes | 429 | 1,454 |
| earlier | 2,810 | 5,845 |
| with notes | 282 | 968 |

The floor is one round trip to the sixth nearest board node and a sync there, after the shard's own commit. A grant may also wait behind the note that is under way. A longer lease was not tried, since it lets a rollback pay more twice.

## The first design paid twice

It was: five signed notes renew the lease or stand in for a watch, and a cold shard reads four. Five and four of seven share two, of which one is honest.

[The model](../ledger/model/notes.py) searches every order of events for a shard and its old copy, with one lying node, lost replies, and board disks that go back or are emptied.

| Design | No bad disk | One emptied | One old | Two |
| --- | --- | --- | --- | --- |
| five notes, as first designed | **twice** | **twice** | **twice** | **twice** |
| five, and the cold shard notes its era | **twice** | **twice** | **twice** | **twice** |
| five, with that, and a node replaces only what the writer has seen | safe | **twice** | **twice** | **twice** |
| six, with no era | **twice** | **twice** | **twice** | **twice** |
| six, with no such swap | **twice** | **twice** | **twice** | **twice** |
| **six, with both** | safe | safe | safe | **twice** |

- **Reading is not enough.** The copy reads and opens, and only then does the original write its notes and grant. So a cold shard must leave its era on four nodes first, as it does with the watches.
- **Keeping the highest mark is not enough.** Two histories overwrite each other. Even if the reply shows what was overwritten, that reply may be lost, and the retry then finds its own note.
- **Five is not enough.** A board node that comes back on an old disk catches up with the blocks, but cannot know that its note is old. And a snapshot of the payment side's site may well hold a board node.

`RacingCopyTest` races the real cores in the same way, with a liar and one old disk. With five notes both grant at its 16th seed, and with six at none of 400.

Two bad disks beside a liar still beat it. Blocks would survive that, so notes do not replace them:

- Blocks take marks as often as before. Notes matter only for what came after the last block.
- Notes stand in for one watch, and never for both. A watch is one disk, so six notes are harder to lose than what they replace.
- Returns, freezes and orders that two watches have not kept still wait for a block.

## Details

| Question | Answer |
| --- | --- |
| Who signs a note? | Nobody. It is encrypted under the ledger's own key, so a liar can hide one and cannot invent one. The parties learn nothing from it. |
| Does a node with no note count as a reader? | No, or three emptied nodes and the one that was left out would clear a cold shard. But any six answers do, or a board that had lost its notes would keep a shard waiting for ever. `restore` leaves old notes out. |
| How does a new or upgraded deployment begin, with no notes? | Notes count only once a mark in a block says so, and a leader says so once six nodes have taken one. So it needs no level, and a board of an older release works as before. |
| What does a resumption take as the head of the orders? | The block's, and the chain is whole only if every later note agrees. Notes renew the lease, so the block's may be far older than 15 s, and by itself would let a short chain pass for whole. Taking the latest of them all was wrong too: one node can keep a note of a history that was given up, with a greater index than the block's. A confirmed freeze was then dropped, and a cancelled receipt granted. `KeptOrdersTest` shows both. |
| What does it cost a quiet board? | One call to each node for each shard in 10 s, with a sync if the mark has moved. |

## What stands in the way

- With two board nodes down, or one down beside a liar, the shard waits for blocks as before. Five notes would cover that, and are not safe.
- A cold shard that reaches only four nodes now waits if one of them has no note.
- A board that makes no blocks still gives no new windows.
- While a watch is down, each board node syncs once for each round of a shard's grants. That was not measured under load.
