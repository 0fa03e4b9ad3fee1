# Who sets the pace of the audit

## The problem

A log could refuse the watches its entries, and give them only as answers to range demands. The watches then reached a false counts root after it could be named, or after the bond's withdrawal.
Independent testing of demands and evidence found it. Below, D is one demand deadline.

## What the board cannot know

The board carries far fewer entries than a lane logs. So a cheat need not even be late: it can answer every demand at once, and still outrun the watches.
Its blocks are then the same as those of an honest log beside an account that demands ranges which it already has. No rule over demands and answers can tell the two apart.
Whatever such a rule does to the cheat, any account can do to an honest log. Somebody else must get the entries.

## Options

| Option | Why not |
| --- | --- |
| The watch files all of a chunk's ranges at once | It ends the reported case, of one small window. A busy lane still outruns it, and each outage of 5 s would bring an honest log a thousand demands. |
| The reach stands still while a range demand is open | Any account could make an honest log keep its counts for ever. |
| The reach stands still, and windows stop, only for the time that answers are late | A prompt cheat passes. A crowd can also make an honest log's answers late. |
| Any seal can be named, with a deadline that grows with its age, and the log works the counts out again from its entries | One demand makes an honest log read years of history, with its bond at stake. Nothing holds back a withdrawal. |
| A lane needs a watch's vouch to go on | That watch could stop an honest lane. |
| The parties fetch for a watch, and four of them say that they are refused | An independent check broke it both ways. A cheat builds a lag in short spells, or keeps exactly three parties refused. An account has them ask for cold pages, or ask a log that is switched off. |
| **The operator shows that four parties hold the entries** | Chosen. Nothing depends on a rate, and the clock stops from the first asking. |

[The board's page](../board/README.md#complaints) has the rules.

A cheat loses because each window reaches a watch either soon after its seal, or from an honest party just after its clock was set to 0. If it never delivers, the lane stops and the bond never returns.
An honest log needs only to reach four parties, as before. Each account holds a window's clock twice at most, so counts and withdrawals are held for a bounded time.

## What the check of the chosen design found

It was checked by reading, before it was built, and not by its author.

| Who | How | Mend |
| --- | --- | --- |
| A cheat | It stays the preferred source, with a full page every 0.99 s. So can a lying party. | The watch asks the parties beside its sources, two at once. |
| A cheat | It files the watch's pruned demand again, and the refusal restarts the search. | The board ties an account's last demand to its filing. The search keeps its place. |
| A crowd | It delivers tiny or overlapping pages. | A window has one cut. |
| A lying party | It invents complaints, or always lacks a page. | A courier needs two nodes' word, and leaves a node that does not advance. |
| An account | It has pages checked on the thread that takes seals, or fills the parties' disks. | They have their own threads, and a node keeps 1 GiB free. Four full disks do let an account stop a lane. |
| A fault | With the board unheard, a recount would keep all history's counts. | It keeps 150 D. |

A wrong root could also be harmless, by junk in a bucket, and so use up the time for a harmful one. The design had the board refuse every count in such a form. That was built, and two older scripts showed the cost:
a count that is lowered to 0 no longer named its victim, and convicted a deadline later. Now only one special demand needs the canonical form. That replaces searching several roots at once.

## What is still open

The watch needs every earlier entry to work out a root. So it can still be starved where no complaint reaches:

- behind any undelivered window of a bond that is gone, whatever took that bond. Independent testing of the fix showed this on real processes. The watch passes a missed one by itself, but learns each withheld ordinal by about ten demands, at the operator's pace;
- behind a backlog of over 24 D, such as one from before the lane's pledge.

Letting complaints reach further back would let one account hold an honest log's counts for as long as its history takes to deliver, or stop a lane that has lost an entry.
And once a missed entry has cost a bond, a count that includes it is free for good. That looks like a loss, so it must be, and it can screen another root.

All three need the watch to start from the counts map under a later seal. A complaint would have to cover that map's pages. That is not built.
