# What outlives a collection

**Problem.** The lane's leader is the limit of the target, and its largest single cost was ZGC: 21 µs of 158 for each payout on separate machines. A follower, which allocates half as much, spent 1 µs.
So the cost was not garbage. It was the payouts that wait 1 to 3 s for their banks, which a young collection finds alive, marks and moves, object by object.

A row of a file kept 32 objects: its decision (13), its body and key (6), its leaf and two hashes of its batch's tree (5), and its places in the tables of those who wait (8). A single request kept about 30 more for HTTP/2.

**Chosen.** What waits is held in arrays, and what is seldom read again is held encoded.

| Kept while a bank works | Objects before | Now |
| --- | --- | --- |
| The decision, in case its round must be asked about again | 13 | 2 for its id, and two arrays for the whole call |
| Its body and key | 6 | 2 |
| Its leaf, and its batch's tree | 5 | two arrays for the batch |
| The open payout, its waiter and its place in the table | 8 | 2 |
| A request's headers | 12 | 0 |
