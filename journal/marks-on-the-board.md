# The board knows how far each shard had come

## The problem

[Witnesses](witnessing-the-ledger.md) left three faults, and all three came from having only one kind of evidence.

| Fault | Seen by |
| --- | --- |
| A site's ledger and watches are put back to snapshots together, and everything since is paid again. | two tests that were marked as expected to fail |
| A site with one pinned watch is lost, one ledger process restarts, and all payments stop. The only remedy that `status` gave put 2,888 unsent payouts in doubt. | real processes |
| A sole witness syncs in 4 s. Next to nothing is paid, and nothing says why. | real processes |

The earlier entry ruled the board out because every grant would wait for a block. That was a wrong guess about what the board is needed for. It need not see each grant. It only has to bound how much a rollback can hide.

The behaviour is in [ledger/README.md](../ledger/README.md#an-old-ledger-grants-nothing). The options below were compared by reasoning, unless a figure is given.

## Who may write a mark

The board's rules know no keys of ledger or log nodes.

| Option | Why not, or why |
| --- | --- |
| As with foundings, each party backs the block only if it was asked too. | A shard that reaches only the leader makes a block that nobody backs, and the election delays seals. That is bearable once in a shard's life, and not every second. |
| Sign with the payment side's account key. | The genesis does not say whose account that is, and older ledger nodes have no such key. Lanes would need a second scheme. |
| Let each board node keep marks outside consensus. | A write and a read of four may meet only in a liar, and a node that loses its disk forgets. |
| **Two parties sign that a node of the group gave them the mark.** | It costs a second round trip, and no new key. One liar can neither invent a mark nor put an old one back. Any node can pass the item on, so the guard against censorship covers it. |

A mark has a serial, and a writer adds one to the serial that it read. So the board needs no knowledge of eras, and a leader never overwrites a mark that it has not checked.

## The lease

A leader records its mark every second, and may grant for 15 s from when it offered the last confirmed one. Fifteen outlasts the removal of a board leader that leaves marks out, which a test holds to 7 s.

A new leader must not wait for the board, and must not get 15 s of its own, or elections would renew the lease for ever. A log entry would renew it on every replay. So replicas ask each other what is left, and count that from when they asked.

A board below level 4 renews the lease by saying that it keeps no marks. Silence cannot count as that: an old snapshot does not know that the level has risen since. A node of an older release says it by not knowing the call.
That was a trap, since a peer port opens with its first method, and at a full start four new nodes could all seem old for a moment. So a board node now serves this method first.

## Doing without a watch

A cold shard cannot have all three of these: grants that wait for only the nearest watch, payments that go on when a watch is lost, and certainty about the last moments.
The lost watch may be the only one that saw a grant, and every disk that is left then looks as it would after a power cut.

| Option | Gives up |
| --- | --- |
| Wait for a person, as before. | One lost machine stops all payments, and the remedy puts every waiting payout in doubt. |
| Every grant waits for two watches, or for the board. | The round trip to the second nearest watch, on every payment. With one watch down, a block on every payment. |
| **Rely on the board's mark in place of one watch.** | A copy from after the board's last mark, if that very watch is lost too and no other saw further. |

Four things keep that remainder small. Only one watch is passed over. It gets 5 s to call, counted from when it alone is missing. A shard that came from `restore --force` passes over none.
And a grant that two watches have not seen within 200 ms hurries the board, so the window is under half a second on a quiet board. A flood of demands adds a second, one of evidence adds 3 s, and a leader that leaves marks out adds the time to remove it.

The remainder [was reached](bugs/lone-witness-lost-beside-a-rollback.md), and the second option now holds too.

Unpinning used to clear a cold shard. Now the shard counts an unpinned witness as a lost one.

## A slow witness

A grant is of use for 4 s from its claim, and rulings rest on that. So no amount of patience could make a 4 s sync merely a delay.

| Option | Why not, or why |
| --- | --- |
| The gateway asks again under the same attempt. | The age at which a person may rule would have to restart too, and that is part of "at most once". |
| The witness confirms before it syncs. | A power cut would then erase the evidence. |
| **The grant leaves on the board's mark.** | Every cold start must cover that mark, so it is at least as good as a witness's. |

So payments now also go on with no watch at all, at the price of a block each.

A witness now keeps calling while it syncs. That tells slow from dead, and gives the leader a call to answer over a long link. With several calls out, a witness could have taken a mark from a leader that never saw its latest one. It takes only a reply to the mark that it holds, or a later mark of the same era.

With 600 ms on every link, the gateway's `BacklogTest` had paid nothing. That had three causes, found one after another.

| Change | 10,000 payments, in simulated time |
| --- | --- |
| none | all get `retry` |
| The witness keeps calls out, and a caller accepts a leader's "I lead" after 500 ms. | all paid in 12.1 s, in five rounds of 2.4 s |
| A backlog may have 16 full batches out, and not 8, since the way is now twice as long. | all paid within the test's 8 s |

## Returns

A rollback loses returns as well as grants, and a watch then signed `paid` for money that had come back.

| Option | Why not, or why |
| --- | --- |
| Watches keep the returns. | It names the very payment. But it fails when the watches go back too, which is the fault that the marks are for. |
| The board keeps them. | Seven outside parties would learn whose wages came back. |
| **The mark counts them, and a return is confirmed only once the board has that count.** | The shard knows whether it lost any, and not which. So every reader is told `unknown` of all earlier payments until a person has recorded the lost ones again. |

## What it costs

- A sealed receipt waits once the board has been down for 15 s, and a cold shard waits for the board.
- One block a second, for any number of shards, while demands wait. On an idle board a block of marks takes the place of an empty one. Like any block, it can hold the next one back by 50 ms. Marks never take a write for which a seal or evidence is waiting, unless those have kept them out for 3 s.
- Recording a return takes a block.
- The board's parties see how long each shard's Raft log is, and how many returns it has.

## What no design can mend

If a shard and all of its watches go back to a moment after the board's last mark, every disk in the world is as it would be had the power failed at that moment.
Only waiting for the board before each grant would change that. The lease bounds the loss, and `BoardMarkTest.grantsEndOneLeaseAfterTheBoardWasLastHeardWhoeverLeads` holds it to that.
Wherever anything is left that knows, the shard stops: `aWatchStillFindsOutARollbackThatTheBoardHasNotHeardOf`, and `aShardThatHasOvertakenTheMarkOfAWatchThatWasPassedOverIsStillFoundOut`.
