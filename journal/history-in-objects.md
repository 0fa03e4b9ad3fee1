# History in objects

## The problem

Every log replica and watch kept 290 bytes a decision in its own files, which is 44 TB after ten years. A new replica copied all of it before it voted. A third of those bytes followed from the rest.

Moving the files to a store would not have done. A proof took up to 14 reads, and a statement followed one link for each entry, which is 90 s for 1,500 at 60 ms a request. Any failed read was damage, for which a log copies a peer and a watch throws its mirror away.

## Two forms of one stream

Entries are still appended to the recent files, and are packed later. Writing blocks directly would save a write, but an open window has no root, and the spare, the refill and the mending of single records all work on those files.

A link is a position in the stream of entries, and so are the counts' and the anchors'. Slots would be shorter, and would need no table. But changing them means rewriting every account and anchor of a released archive at one moment.
So a block keeps its entries' positions, and **there is no migration**: the packer just finds that it is far behind. Its order is object, rows, manifest, and only then the deletion, so a crash repeats work and loses none.

An object ends at the first window that fills it, so replicas and watches make the same bytes with no agreement. Its size is a 64th of the history before it, from 4,000 decisions to a million.
One large size would have kept packing out of every short test, and one small size would make 40 million objects.

## A block

Sizes are by arithmetic, for windows of 6,000.

| Hashes in the object | Bytes a decision | Requests for a proof |
| --- | --- | --- |
| all tiles, as before | 33.8 | 4 |
| only the upper tiles, apart | 1.0 | 2 |
| each block of 32 has its path | 9 | 1, of 7 KB |
| **each block of 128 has its path, and the roots of its four tiles** | 2.5 | 1, of 26 KB |

No root covers a link, so a store could change one unseen. Each block's row on the node therefore has 8 bytes of its SHA-256.

## The tag

The goal of 180 bytes assumed a number in place of the account's 32-byte tag. **It is missed: a decision takes 199 bytes in an object.** A proof hashes its 31 neighbours, so it needs their tags too.
The best design found stores five bytes of the tag, and needs no look-up to write a known account. Its dictionary is in [experiments/short-tags](../experiments/short-tags/README.md). With 10 million accounts, all in the page cache, one run:

| | Whole tags | Short tags |
| --- | --- | --- |
| bytes a decision, with 750 for each account (arithmetic) | 199 | 172 |
| with 10; with 2 | 199 | 179; 207 |
| on each node's own disk | nothing | 42 bytes an account |
| one leaf's proof | 170 µs | 370 µs more |
| each entry that a new watch audits | | 12 µs more |
| packing a new account's first entry | 1.3 µs | 4.2 µs more |
| an old demand needs | any one copy of the block | also the dictionary |

The last row decided it. A lane that lost its index could answer no old demand until it had read every object again, and an unanswered demand costs the bond. The price is 4 TB in each store after ten years, on top of 26.

## Finding an account's entries

| Option | Requests in turn, for 1,500 entries | Cost |
| --- | --- | --- |
| an index by account in each object | 2, but of 150,000 objects | far too many requests |
| such indexes, merged in tiers | a few | each merge stays in the store for ever |
| an anchor at every 32nd ordinal, as before | 32 for each of two pages: 3.8 s | |
| at every 8th | 8 for each page | four times the anchors |
| **at every 16th, and a page fetches the next one too** | 16 | twice the anchors |

Each piece of a chain goes on by itself, so one slow request delays no other. Released data keeps its anchors, and takes 32 requests in turn.

## Waiting for a store

Letting a reader release the lock and block would have been the least code. But the simulator has one thread, and a silent store would have held every reader. So a read that lacks a block throws `NotFetched`, and is run again once the block has come.
The provers stayed as they were. A request pins only the slots that it wants, about 1 KB each, since 1,500 blocks would be 39 MB. Demands have a queue of their own, so that no crowd of statements can cost the bond.

A watch never needs an old entry to vouch. It compared roots through a seal's frontier, which is now in a block, and it looked up the earlier leaf of a reused ordinal while appending. It now saves the link with its suspicion, and fetches the evidence afterwards.

## Measured

`HistoryBenchmark`, with 10 million decisions, a fifth of them about 1,000 accounts, and ciphertexts of 113.5 bytes. Each column is one run on three cores of a busy machine. The second has the shape of the ten-year target, and newer counts.
The store was a folder that waits 60 ms, with no HTTP. Every answer was checked.

| Decisions in a window; for an account | 6,000; 33 | 476; 770 |
| --- | --- | --- |
| bytes a decision in objects, against 290 | 199.1 | 199.5 |
| on the node for good: anchors; blocks' rows; windows | 2.4; 0.34; 0.05 | 1.7; 0.37; 0.70 |
| µs to append, counts included; to pack | 1.8; 1.3 | 1.1; 1.4 |
| a cold statement of 1,500 entries | 1.05 to 1.14 s | 1.07 to 1.12 s |
| cold leaves a second; cold entries by ordinal | 1,950; 258 | 1,910; 242 |
| a statement from local objects | 170 to 270 ms | 110 to 300 ms |
| leaves a second from local objects, on one thread | 6,000 | 7,100 |

So ten years leave 420 GB of the archive on each node, where 150 was hoped for. Compressing the anchors was not tried.

On real processes, the last release logged 300,000 decisions. After the upgrade, all three replicas and both watches were killed while packing. All five then made the same 46 objects, and 1,500 old receipts came back unchanged and were proven.
An emptied replica was ready after 8 s, and had every object 2 s later.

Local reads became slower, since they rehash 32 entries. The [old layout](archive-layout.md#measured) made 21,000 proofs a second, and a page of 1,000 in 30 ms, on a quieter machine.

Two thirds of the packer's time is hashing: the commitment that it drops, the leaf that it compares with the tile, and the block. The object becomes the entry's only form, so those checks stay.

## What the tests found

A test cut a recent file short inside its packed part. The search for gaps then failed on a position that had been given up, so the gap would never have been refilled.

The first version cached single slots, and no blocks. A file that was sent again then read a whole block for each of its decisions, which took most of the leader's time. The last 64 blocks are now kept.

It also fetched old receipts in the demands' queue, with no bound. They now have their own.

Two fault tests flipped a bit in the lane's first entry, and waited for the damage to be noticed. Nothing reads that place once it is packed. They now damage bytes that are in use.

## Not done

- The windows' rows and the board's records stay on each node: 344 bytes a window, or 108 GB after ten years.
- An entry that nobody has stops the packing at its window, so later history stays in the recent files.
- The table of blocks follows from the objects, but only a peer or a backup restores it. A watch with damage there still audits the lane afresh.
