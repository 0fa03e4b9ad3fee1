# A watch vouches only for what a worker can verify

## The problem

Every verifier refuses a bucket of over 512 rows, and only the honest log kept to that. A tester who played the operator sealed 513, and the watches vouched. A claw-back was executed that no statement could list, and the bond stood.
The same size jammed the watches' evidence and filled their heaps. It was also the second release in which a cheat filled a watch's places.

## Where the crowd is noticed

| Option | Verdict |
| --- | --- |
| Raise the verifiers' limit | A bucket is hashed flat, so its proof grows without bound. |
| A board rule | It needs a new level, and the board sees only a root. |
| When the window is compared | A seal knows each bucket's size. But a window can be saved before it is compared, so that needs another durable list. And the next window's reads of a huge bucket come first. |
| As each page is appended | Chosen. The rows at opening and those gained since are both in memory, and findings are saved with the mirror. The demand is filed before the window ends. |

The first plan had missed that conceded gaps add rows which the mirror does not have. A full bucket and one paid gap made a root that was explained, and unreadable. So `RaisedCounts` notes that too.

## What it costs, and whom

The demand asks for a count and names the seal. A count is never paid for, so an unnamed demand would take every later bond. Naming also spares a log from before the limit, which came a day before the first pledge.
Only a window that adds an account is charged. A later one with an old account of that bucket is excluded for nothing, since an honest log takes such decisions. That delays the other holds of that window, which is the price of one rule for all bonds.

A root may hide the crowd. The search then needs the mirror's own bucket, and comparing 150,000 rows was quadratic. It gets the first 513, of which any readable bucket lacks one.

## The worker's list

Excluding is not enough: a claw-back can be vouched for first, and its bucket crowded in the next window.

| Option | Verdict |
| --- | --- |
| Keep the last proof from before the crowd | No verifier would change. But wages that are paid after it would never be listed, and a mirror that is crowded already has none. |
| List from the census if there is no count | The operator would then serve an old count. |
| List whatever lies beyond the newest count to be had | Chosen, in both verifiers. It also covers a watch that has disputed the counts for over 64 windows, while the log is silent. |

## Places

Closing the cases of a lost bond ends the known script. It leaves 256 skips of many paid ordinals each, which make progress and hold every place for a deadline an ordinal.
So there is one rule whatever a case waits for: it yields after three deadlines. A skip yields after each ordinal. It now goes from the lowest up, so what is left of it fits the stored form.
A case yields only if the head of the queue is of its own kind. Otherwise a crowd's case that was refused once would have gone behind a million skips.

The proofs that a restart lost are now one proof, saved with the findings. Storing each page's ends at every save would have left about 600 MB a day in the index. A note is not enough, since notes outlast a crash and the mirror does not.

## A huge crowd

A mirror read a whole bucket for each account in it, so a second crowd in one bucket cost it the square. A crowded bucket is now read once for a window, and kept while the heap has room.
It is still held whole while it is hashed, at 48 bytes a row, so millions of rows need a larger heap. The bond is demanded at the first page beyond 512.

## Not done

A worker's demand for a count names no seal, so in a crowded bucket it takes each later bond (`OneBondTest.aCrowdedBucketCostsOneBond`). None of these was built:

| Option | Verdict |
| --- | --- |
| A missed demand for a count pays for all counts of its bucket | Unsound. The board cannot tell a crowd from silence, so one bond would buy false counts for that bucket's accounts for ever. |
| Verifiers do not file that demand | Anyone else still can. |
| The operator answers with the crowd itself | A bucket is hashed flat, so that has no bound. |
| It answers with SHA-256's last state and block, whose padding gives the bucket's length | Small, and it looks sound: a confession that costs the bond of the first such seal, and no later one. It needs a level, a new kind of answer that every watch and both verifiers read, and a bare compression function, which the JDK does not offer. |

One pinned watch can [pass a voided claim for all](bugs/one-watch-checks-for-all.md).
