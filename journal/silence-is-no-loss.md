# A watch goes without only what the log says it lacks

## The problem

After `watch clear`, a watch gave up each entry for which one round of sources failed, with a pause of half a second each. So 15 s of a log's restart cost sound entries, and every later statement of the lane. And 300 lost entries took 152 s.

## What counts as an answer

| Option | Verdict |
| --- | --- |
| Any 503 | A node that is starting, overloaded or cut off from its store says the same. |
| A leaf that the board has shown | The watch itself has the leaves of sound entries shown, so that proves no loss. |
| A missed range demand | It says that one of 32 is lost, and takes a deadline. |
| A header on the 503, for the first slot | Scattered losses would still be found by shrinking pages. |
| A route that lists what a page lacks | Chosen. One call gives every run, and a store that is down gives no answer. |

A cheat, or a log of 0.5.0, never answers. So a window gets two deadlines of silence in all, which run out four times as fast while a bond stands. Then slots are tried 32 at a time. The time is a budget and no date: a long honest pass uses none, and an entry now and then wins none back.
At first it was half a deadline in any case. On a busy machine the tester's script then outlasted it, and passed only through the repair below.
Doubling the run that is given up would be quicker there, but overshoots into sound entries.

A source that hangs was first forgiven at its next prompt answer. A test with one that hung only on pages then took 3 s for every step. It is now passed over until its overdue call has ended.

## Asking again

| Option | Verdict |
| --- | --- |
| Copy the lane afresh once the entries are back | It throws away history on the operator's word, and takes days. |
| Keep a list of the lacking slots | Mirrors that are harmed already have none. |
| Find the stand-ins in the mirror, and keep late leaves beside it | Chosen. |

A late leaf is in no chain. Its account's census is the highest ordinal, provided that no ordinal is there twice. That can count too many, which only withholds a confirmation. With any misnumbering, that one account's census ends before the leaf.
The entries themselves are not put back, and the window stays excluded.

## What it cost

A route, and a wait of 5 to 20 minutes beside a log of 0.5.0. A leaf that is lost for good costs each source a request every 5 s.
`StarvedWatchTest` had relied on the slow pass, and on hung sources, to hold a mirror up. It now has a window that is given only on the board.
