# The bugs of 0.3.0, and where each stands

Each fix has [an entry](bugs/README.md) with its test and its cost. The [README](../README.md#known-issues) names the tests of the open ones.

| Kind | Fixed | Open |
| --- | --- | --- |
| Halts | Long payouts, lists and texts; settings that pile up; older watches | |
| Restores | What a pause acknowledges; a lane that acts before it is whole; a lost freeze; a lost return that read `paid` | A shard's rollback loses the orders that the log [could not copy](bugs/rollback-takes-orders-from-the-audit-feed.md), and the feed says so. |
| An honest bond | Full stops, containers, emptied replicas and stores, damage that a peer can mend, and six ways in which `pause` trusted a watch | [Tried](bugs/busy-restart-misses-a-seal.md): a restart on a starved machine. [In part](bugs/sound-entry-behind-a-lost-one.md): an entry long before a lost one. [In part](bugs/shown-leaves-cost-a-bond-each.md): a second lost stretch. |
| Money | Cancelled doubts, ages, `ref`s, reservations, the list for a person, part returns, unknown parameters, unclear amounts, twins | [In part](bugs/id-in-other-letter-case-paid-twice.md): irregular ids that no table of 0.4.0 sent, if they are old or do not look random. [In part](bugs/follower-in-a-file-is-not-recalled.md): a replacement whose first is only accepted again. [Open](bugs/second-return-after-an-undo.md): a bank's new return after an undo. In part: [a decision that comes before its `ref`](bugs/later-request-takes-an-acknowledged-part.md), [the relatives of a lost entry](bugs/lost-entry-silences-its-family.md), [a release that has left in no fetched file](bugs/unfetched-release-outranks-a-fetched-one.md), [a parking on old disks](bugs/rollback-brings-a-parking-back.md), and [a cancellation at a gateway just before a rollback](bugs/cancellation-reaches-the-ledger-first.md). A hold that is paid to another account [still shows as held](bugs/still-held-disagrees-with-the-log.md). |
| Hidden decisions | Idle accounts, dropped searches, roots after a loss, `slash`, starved watches, ordinals paid for in advance, and receipts of an unknown lane or a retired key | [No fix is possible](bugs/reuse-of-a-withheld-ordinal.md) for the reuse of a withheld ordinal in a bond's first window. |
| `reconcile` | Bookings, accounts, gaps, `--record`, `--settle`, lasting findings, charges, rows that are passed over | [No fix is possible](bugs/exports-of-one-day-hid-a-repeat.md) for two exports of one day in which nothing tells a repeat from a copy. |
| Access | Revoked tokens, names, retired certificates, amounts and part returns on disk, dropped rows, passbooks across payee banks | |
| Other answers | Banks' lists, the page, what is held, `recorded`, periods, cursors, `--check`, payees' names | |
| Stalls | See the entries on gateways, waiting rows, instant rejections and callbacks | [In part](bugs/shifted-watch-lends-false-links.md): counts that are lost after entries were. [In part](bugs/lost-hash-strands-its-list.md): the 31 payouts beside a lost hash. [In part](bugs/slow-board-spaces-marks-too-widely.md): a board that makes under a block a second still stalls payments. The first four [waits under overload](../docs/performance.md#overload) were not run again. |
| Rejections | A payer's block that comes back | [In part](bugs/one-lift-rejects-a-short-backlog.md): lifts that only newer payments get through. |
| A stopped watch | Slow payments on a quiet board | [In part](bugs/payments-slow-beside-a-stopped-watch.md): in a burst of demands they wait over a second. |
| Mixed releases | A new log beside older gateways | [No fix is possible](bugs/new-log-pays-through-older-gateways.md) for a log of 0.2.0, which pays as an engine does. It did no harm. |

## What the fixes cost

`tallyway bench --rate 6000 --warmup 10 --seconds 120` ran on a new local cluster, on 32 cores, three times for each build in turn. Each run checked 780,000 payouts, with none wrong, refused or unfinished. No cost shows on this path. Tables, restores and `reconcile` were not timed.

| Build | p99, ms | Longest, ms | Processor time, s |
| --- | --- | --- | --- |
| 0.3.0 | 30.1, 21.9, 22.6 | 107, 49, 60 | 1,048, 897, 895 |
| `0e8bc58f` | 23.5, 22.3, 23.1 | 51, 69, 47 | 973, 900, 928 |

## Seeds that failed

| Seed | Cause |
| --- | --- |
| 920035 `--site`, 930037 `--freezes` | [A ruling freed a cancelled payout](bugs/cancelled-payout-paid-after-a-ruling.md). |
| 920023 and 920029 `--rivals` | [The checks asked too much of a cancelled doubt](bugs/simulator-owed-an-end-to-cancelled-doubts.md). |
| 930029 `--keys` | [The ledger reported a doubt late](bugs/doubt-reported-late-after-a-release.md). |
| 940013, 940035, 940090 and 940098 `--brakes` | [A lost cancellation ended as `rejected`](bugs/lost-cancellation-ends-rejected.md). |
| 920097 `--site` | [The simulator copied a folder that it had removed](bugs/simulator-copied-an-emptied-disk.md). |

## Failures with no known cause

| Where | Seen |
| --- | --- |
| `AddedShardsTest`, `OutsideToolsTest`, `ObjectStoresTest`, the `payday` plan | Once each under 0.3.0. All passed in a run of CI on a machine with a load average of over 200. |
| The plans `ageless`, and `far-apart:ledger,strand:gateway,overdue:bank` with seed 296829 | Once each under 0.3.0, payouts at healthy banks were `too_old`. These plans cut the limit to 15 s, and the first run's median wait was 25 s. Both seeds have since passed at 200 a second on four cores. |
| `DamageTest`, with entries cut short | "No sound record", under a trial change that made the lane owe a tenure. |

## A failure that a trace explains

`UpgradeTest` from 0.2.0 failed once, at a load average of 300 on 32 cores: a client's patience ran out in the upgrade's pause. The nodes' logs show that stopping and starting the log took 30 s, and its election 8 s more.

## Failures beside other load

At a load average of 350 on 32 cores, eleven jobs of cluster tests timed out, mostly on a board that made no blocks or on nodes that were slow to start. None was traced to its end.
`StatementOutcomesTest` failed twice so, while a shard's leaders handed over because the board did not take their marks. [A flood](floods-tried-again.md) shows the same.

## Leads

Each was seen once or only read, and has no test.

- The scrub stops at a stream's first bad record, so behind a lost entry only a read finds more damage. In one run on real processes such an entry was not refilled, and it is not known whether a replica had read it.
- By reading, if a worker's demand for a lost entry takes the bond before any watch's does, a watch's range demand for it can take the next.
- A recount that cannot hear the board rebuilds 150 deadlines of past counts, and colluding accounts can stretch the reach further.
- One run of `reconcile` ended without its summary.

## Promises that no record has checked

No checker under load judges the sliding hour or export. Nobody has tried a finished withdrawal, a delivery to the parties under load or from cold stores, or the sweep of old freezes and tokens on real processes.
