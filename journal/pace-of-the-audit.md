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

## Where no complaint reaches

A mirror needs every earlier entry to work out a root. So it could still be starved:

- behind any undelivered window of a bond that is gone, whatever took that bond. Independent testing of the fix showed this on real processes. The watch passes a missed one by itself, but learns each withheld ordinal by about ten demands, at the operator's pace;
- behind a backlog of over 24 D, such as one from before the lane's pledge;
- behind a count that includes a missed entry which has cost a bond. That looks like a loss, so it is free for good, and every later root differs from the mirror's.

| Option | Why not |
| --- | --- |
| Complaints reach further back, or outlive their bond | One account holds an honest log's counts for as long as its history takes to deliver, or stops a lane that has lost an entry. |
| The clock stands while a watch learns lost ordinals, within a budget for each | A million withheld entries buy years of windows, even with prompt answers. |
| Each bond starts an empty counts map | It changes every proof and both verifiers, and does nothing for a backlog. |
| Parcels carry a count's proof for each entry, and the parties check the roots | Many times the bytes. A false root would stop the lane, and convict nobody. |
| The mirror gives up old windows, and takes the operator's counts | A long, honest catch-up looks the same, and would lose complete statements for good. |
| **A complaint may ask for the counts, and a second audit runs forward from them** | Chosen. It needs nothing from before the standing bond, and the log delivers only what it must already keep. |

[The watch's page](../watch/README.md#a-starved-mirror) has the rules. This design too was checked by reading before it was built, and not by its author.

| Who | How | Mend |
| --- | --- | --- |
| A cheat | The first counts are the false ones, and the next are right. | The entry that the log then gives convicts the earlier seal. The audit adopts no count. |
| A cheat | It loses another bond while the parties still serve the counts. | The limit of one copy ends with the bond. |
| A cheat | Its own account asks for counts that are about to expire. | A watch uses only its own complaint. |
| A cheat | It starves the mirror in short spells. | Only the age of the bond's first window counts. |
| An account | It asks a busy log for a map that is hours old. | Each of the 4,096 pages costs one scan of the undo records, as one named demand does. This was not timed on a large lane. |

A decision in a withheld window of a forfeited bond stays unseen, and so may a later reuse of its ordinal. That window has cost its bond.
