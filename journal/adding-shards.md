# Adding ledger shards

**Problem.** A run of slots belonged to the shard `turn mod shards`, with the count taken from the genesis. Raise the count, and
old runs land on empty shards, which would pay their receipts again. Gateways keep no data and there are hundreds of them, so at any
moment some are frozen or cut off, and cannot be asked to switch together.

**Choice.** Nothing moves. A new dealing covers only windows that the board has not reserved yet, and the status carries it.

## Where the line is drawn

| Option | Verdict |
| --- | --- |
| Move old claims, with many fixed partitions | Not built. It needs a hand-over between two Raft groups that survives a rollback of either, with earmarks, bars and witnesses' marks in tow. It would only even out disk, and a checked claim is a few bits. The load is all in the newest windows. |
| A window stated in the amendment | Not built. Signing takes people hours, so the window would be far off, or past. |
| The board draws the line as it records the amendment | Chosen. |

A gateway already refused to claim in a window that its certified status does not show. With the dealing in the same status, a gateway that
has missed the amendment has missed the windows too. So the rules for claiming did not change by a line. Nodes also learn amendments by
polling, and the first sketch took the dealing from there. That leaves half a second in which a status shows a window and the
poll has not answered, and would have needed a new wait in the payment's path.

Reading the callers showed that claims were not the only risk. A look-up for a slot beyond a stale gateway's status would go to the old shard, and
call a paid slot unclaimed. A claim that is found is true wherever it is found, so only the answer "no claim" is withheld for such slots.

## How runs are dealt

With a plain remainder, going from two shards to three gives the old shards runs that they did not have. Each shard refuses runs that are not its own, so an old
shard that had not heard would refuse good claims. Instead a growth only takes runs for its new shards. An old shard then never needs to hear of it.

The first form of that used `turn mod count` at each step. Worked by hand, growing 1, 2, 3, 4 gave shard 0 a third of the runs and shard 1 a sixth,
since remainders by 2 and by 4 are not independent. Each round of a dealing now starts at a scrambled shard. These are the busiest shard's share over an even one, by
a script:

| Counts in turn | 30,000 runs in a row | Six runs in each of 3,000 windows | One in each of 5,000 |
| --- | --- | --- | --- |
| 1, 4 | 1.000 | 1.003 | 1.004 |
| 1, 2, 3, 4 | 1.003 | 1.008 | 1.014 |
| 1, 2, 4, 8, 16 | 1.004 | 1.006 | 1.027 |

A shard takes the dealing through its own log, so that its replicas judge a claim alike whatever each has heard. An added shard holds nothing until then, so
even a gateway with a wrong trust file cannot get an old receipt granted there.

## Two amendments

A new shard must be founded on the board and witnessed by every pinned watch before it grants. With one amendment, payments would wait for that, and for ever if
a watch was down. Letting shards be founded before any amendment was rejected: a founding has no signature, so one lying leader could spoil all 31 spare numbers for good. So
`add-shards` lists the nodes, and `use-shards` deals to them. A lying leader can still spoil a number between the first amendment and its founding, as it can at the genesis.

## What was seen

The simulator ran 150 seeds with growth under its usual faults, with no breach. Added shards made 7,600 of 46,500 grants. In half of the runs the first shards never hear of the change.
`experiments/growth-defences/weaken.py` then removed one rule at a time, for 20 seeds each.

| Weakening | Seeds that broke "paid once" | Other breaches |
| --- | --- | --- |
| deal all windows anew | 14 | statements, progress |
| begin three windows early, in those already reserved | 6 | statements, progress |
| a plain remainder | 0 | 2 seeds never finished paying |
| no notice of two windows | 0 | none. The notice only saves a wait while the new shard hears. |

`GrowthTest` keeps one planted bug: a gateway whose dealing is older than its status.

On 22 machines, a deployment made by 0.1.0 went to four lanes and four shards and replaced a party at 6,000 a second. With no kills, nothing was refused or wrong, and the worst wait was 346 ms.

On one machine the new processes compete with the old. With all 28 nodes and the load on three cores, at 6,000 a second in lists of 50, starting nine replicas at once stalled payments for up to
63 s: 229,508 of 300,000 were turned away at least once, 1,505 outlasted the generator's patience, and none was wrong. The same cluster had done as badly in its first cold minute, before any growth.
Later, `use-shards` for a fifth shard raised the worst wait there from 0.6 s to 3.0 s, with none refused. Cold code on shared cores is the likely cause, and it was not profiled.

## Left open

- The dealing cannot be taken back, so `amend submit` [now asks](bugs/shard-used-before-gateways-reach-it.md) whether the gateways reach the new shards.
- Shards cannot be removed, and old claims stay where they are.
