# Who sets the pace of the audit

**This is a design. It is not built, and the bug is open.**

## The problem

A log can refuse the watches its entries, and give them only as answers to range demands. The watches then reach a false counts root after the 4 hours in which it can be named, or after the bond's withdrawal.
A window that has already cost a bond holds them up in the same way, at no further cost. Independent testing of demands and evidence found both.

## What the board cannot know

The board carries far fewer entries than a lane logs. So a cheat need not even be late: it can answer every demand at once, and still outrun the watches.
Its blocks are then the same as those of an honest log beside an account that demands ranges which it already has. No rule over demands and answers can tell the two apart.
Whatever such a rule does to the cheat, any account can do to an honest log. Somebody else must try to fetch the entries.

## Options

| Option | Why not |
| --- | --- |
| The watch files all of a chunk's ranges at once | It ends the reported case, of one small window. A busy lane still outruns it. |
| The reach stands still while a range demand is open | Any account could make an honest log keep its counts for ever. |
| The reach stands still, and windows stop, only for the time that answers are late | A prompt cheat passes. A crowd can also make an honest log's answers late. |
| Any seal can be named, with a deadline that grows with its age, and the log works the counts out again from its entries | One demand makes an honest log read years of history, with its bond at stake. Nothing holds back a withdrawal. |
| A lane needs a watch's vouch to go on | That watch could stop an honest lane. |
| **The board's parties fetch for a watch that is refused** | Proposed. |

## The proposal

1. A watch that no source serves asks the board's nodes for the page, under its account. A node fetches it from the log, checks it against the seal, and passes it on. It stores nothing, and limits each account's rate.
2. A node that the log leaves without a page, or serves more slowly than the lane seals, signs that it is refused. It goes on trying by itself, and withdraws that once it is served.
3. While four parties are refused, the lane gets no new windows, its reach stands still, and so does a withdrawal's wait. Nobody is convicted by this. With no new windows, the counts to keep do not grow.
4. A window that has cost a bond is exempt, or a lost entry would stop an honest lane for good. The watch must then pass it without waiting for a person.

An honest log that four parties cannot reach gets no windows today either. A cheat must serve four parties, of which three pass the pages on.
It needs a new level, a pledge for the longer reach, and the time stood still in the status, for `CountsReach`, `WatchCover` and `CountProbe`.

## What an independent check found

The proposal fails both ways as it stands, so it must change before it is built.

| Who | How | Needs |
| --- | --- | --- |
| A cheat | It builds a lag in short spells, and then serves only as fast as it seals. | A bound on the age of the oldest page that is owed, in place of a rate. |
| A cheat | It keeps exactly three parties refused, in turn, or serves one page to end each refusal. | A clock that stops from the first asking. |
| A cheat | With three parties down and one lying, nobody passes pages on. | |
| A cheat | It pays one bond for a huge withheld window, and drags out the learning of its ordinals while the next bond's reach runs. | |
| An account | It has the parties ask for cold or lost pages, and so stops an honest lane. | Requests only within the reach, and a share of the log's service for the parties. |
| An account | It asks while a paused log is switched off, and holds up the withdrawal for ever. | Watches that count as sources, and a cheat's own that does not. |

One more fault needs no withheld data:

- The search takes one wrong window at a time, and 23 of its 24 deadlines. A slow search of a harmless root must not use up the next one's time.
