# Keeping objects in stores

## The problem

Ten years of the design load are 150 billion decisions, or about 30 TB of objects on every replica and watch. Those must leave the nodes. But anyone can demand any old leaf,
and an unanswered demand costs the bond, so neither a store's outage nor an operator's slip may make history unreadable.
A review of the earlier bugs had also traced 56 of them to a node that trusted a file of its own.

## The choices

These were settled by argument and by fault tests, not by racing two builds. [seeded-log.md](seeded-log.md) has the timings.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who lists the objects? | Each owner, in state that is replicated anyway. The layer walks that list, and saves one position for each walk. | A table of its own, of what is where: a second truth to keep in step through rollbacks and restores. Listing the bucket: 150 requests for each look at ten years, and it cannot say what should be there. |
| What is the key? | The name and the SHA-256. | The name alone. A lane that is rolled back makes other bytes for the same windows, and would overwrite the true ones. |
| When may a local copy go? | Just after this node has itself read the object whole from every store. | A replicated "uploaded" mark, which would save two of three read-backs. But one node's mistake would then delete every copy. |
| Who uploads? | Any replica that finds the object missing. Three often send the same bytes at once. | Only the leader: it is the busiest node, and may lack the object. Providers do not bill what comes in. |
| Where is the list of stores? | In the lane's terms. Ordering by lane 0, copying to other lanes and recovery from the journal all came with that. | `node.json`: an empty replica with an old file would fetch 30 TB, or look in the wrong place. |
| What if the operator leaves a store out? | It stays in the plan as one that is only read, and the others are filled from it. | Refusing the change until all is copied, which blocks the replacement of a dead store. |
| Is anything deleted from a store? | Never. Any backup stays usable, and a node needs no right to delete. | Collecting the objects of abandoned histories, which are rare. |
| Which client? | The AWS SDK's blocking client, on virtual threads. | Its Netty client, which is built for another line of Netty than the nodes use. |

## Independence

No program can tell whether two providers share a data centre. It can catch three slips: one server named twice, one bucket under two names, and a watch that was given the operator's bucket.
The first is refused outright. For the others each store gets a label that only it should have, and the log's stores one that says whose they are. A node that finds a foreign label drops nothing.

## Wrong guesses

- The first version dropped every object at once, and let an owner mark a whole list as staying local. No owner wanted that. What they read is the newest objects: for retries, unfinished payouts and a watch that lags. Now the newest four of each list stay.
- An empty node was first going to assume that its peers had uploaded everything. With both stores full, replacing three disks in turn would then have lost history, and no status would have shown it. It now asks the stores once for each object, and takes its own copy of any that none has.
- A whole object was first fetched piece by piece from whichever source answered. One store with a changed byte then spoils the file, and nothing says which. A copy now comes from one source.
- Hedging first went on through every source. If both stores are slow, each read then becomes up to ten requests. At most two are now under way.

## What it costs

- Each node reads each new object back once from each store, and then 1 MiB a second for ever. At that rate one node takes about a year to read 30 TB, so a silent change in both stores' copies of one object within months would go unmended.
  A missing or shortened object is found within about a day, and any bad range that a caller reads is mended at once.
- After a change of plan, or with an empty disk, a node asks each store about every object, one at a time. At 60 ms, 440,000 objects take 7 hours. It votes meanwhile, and sees to the newest objects first.

## The promise check

The plan `cold-history` ran twice, with seed 4401, at 400 decisions a second, on three cores of a machine whose load average was about 200.

**The first run failed**, with 2,563 violations. A node took 25 to 70 s to start, so killing two replicas left the lane without a quorum for 27 s, and it missed four seals. The ledger, which has no stores, had 19 elections.
Then 521 ids never got their receipts, and the other violations that were read are the judge not knowing those leaves. Nothing was paid twice, and every demand was answered.

The load does not explain all of it. Those ids were sent again for minutes, by when their entries were only in the stores, and a log's heap rose from 160 to 742 MB. Cold reads for old receipts had no bound, and shared the demands' queue.
That they filled the heap is a guess, since no dump was taken. They now have a bounded queue of their own, which `ColdReadBoundsTest` covers.

The second run had that bound, and many unrelated changes. It passed, with 116,890 decisions, 1,189 statements and a largest heap of 188 MB. The plan has not run at the full rate.
