# Listing what is owed and held

## The problem

A platform could not list the wages that it still owed, or its open holds, without a database of its own. `outcome=returned`, `kind=hold` and `ref=ID` all got 400,
and a closed month had no closing balance. A plain query over an export found 46 wages owed, of which 20 were a batch that was rightly cancelled.

What settles an item is another decision, and that is usually in another lane. Each lane is read by its own thread, at its own pace, and may be read again after a restore.

## Options

Only the last was built. The others were set aside by arithmetic, for 20 million decisions with a million holds, nine in ten of them released.

| Option | Why not |
| --- | --- |
| Keep candidates for each lane, and join when asked | The first page passes over the settled ones, and a balance joins all million: seconds at the least. |
| The same, with a background pass that marks the settled | Today's page is quick, but a past moment needs the marks dated, and a balance still adds up every open item. |
| Join the rows of all lanes in order of time | An idle lane moves its time on only when asked, so the join would stand still until a question came, and then be late. |
| **Work an item's whole history out again whenever it or a relative has a new row** | Chosen. |

The chosen rule is a function of the rows up to each moment, so the order in which lanes are read does not matter, and a crash or a restore needs no undoing: the joined
tables are dropped and made again. The difference between an item's old and new history goes into sums by the millisecond, second, minute, hour and day, and into an interval tree.
A page at any moment is then 49 short scans, and a balance about a thousand records at most.

A payment that names nothing and never fails costs the index two tests. The log is not involved.

## What counts

- **A wage is a line of tries, not a decision.** The first idea was that any reissue settles its first. That lists a cancelled reissue as owed although its first was paid after all, and
  hides a wage whose reissue was cancelled. So the line is judged whole, and listed under the try that must be replaced next.
- **A failed release is held again, and not owed.** The log frees its part of the hold. Listing it in both would count it twice, and a fresh release would never take it off.
- **A `pay` settles by `ref` only if it came after the failure.** A tip may name a wage too.
- **An item stays until its follower is executed,** as on a worker's statement, and `under_way_minor` warns against paying it again.
- **A lost entry gives `complete: false`, not 503.** A period can be asked on either side of a loss. These lists cannot, and would be gone for ever.
- **Items outlive `keep_months`,** since a debt that drops off in silence is a wrong answer. The joined tables have no names or accounts, and an old item's decision is fetched from the log.

Past batches have a route of their own, so that `GET /v1/batches` keeps one shape and needs no index.

## Figures

`scripts/records-figures 20000000 200 20`, on four cores of a busy machine that also ran the cluster. One decision in 20 is a hold and one in 200 is rejected, nine in ten of each settled in another lane.
Every total was checked. These are the median and the worst of 8 first pages of 100, through a log node.

| Owed | Holds | Holds at a past moment | `outcome=rejected` | Batches |
| --- | --- | --- | --- | --- |
| 46 and 141 ms | 34 and 75 ms | 29 and 49 ms | 202 and 301 ms | 246 and 371 ms |

While a compiler ran too, their commands took 1.1 to 1.5 s for the lists, 2.4 s for the search and 3.8 s for the batches, where a plain search's took 0.9 s without it.
`relay` posted a backlog of 20,010 events in 0.9 s, after a start of 2.3 s.

The lanes were read in 438 s, and the one joining thread ended 142 s later. Half of its stack samples were in the scan for an item's followers, which opens an iterator over every level of the store.
So the first eight followers are now kept in the item's own record. A batch of millions that is cancelled at once still puts the lists minutes behind, during which they answer 503.

## Checked independently

Sixty wages and twelve holds on two lanes met rejections, returns, parts, an undo, chains of reissues, a cancelled batch and a killed leader. Both lists, in pages of seven and as of three moments, matched a separate reckoning item by item.
What the sandbox bank had paid, less returns, plus what was owed, was what was due, to the cent, and the holds matched too.

The relay was killed twice, and its receiver refused a quarter of its posts at random. All 137 events came, well signed, and each id's last was the feed's. No fault was found.
