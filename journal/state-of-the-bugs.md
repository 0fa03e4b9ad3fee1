# The bugs of 0.3.0, and where each stands

Each fix has [an entry](bugs/README.md) with its test and its cost. The [README](../README.md#known-issues) names the tests of the open ones.

| Kind | Fixed |
| --- | --- |
| Halts | Long payouts, lists and texts; settings that pile up; older watches |
| Restores | What a pause acknowledges; a lane that acts before it is whole; lost freezes, returns and cancellations; a rollback beside a lost watch |
| An honest bond | Full stops, containers, emptied replicas and stores, damage that a peer can mend, a lost stretch, and six ways in which `pause` trusted a watch |
| Money | Cancelled doubts, ages, `ref`s, reservations, the list for a person, part returns, unknown parameters, unclear amounts, twins, code pages |
| Hidden decisions | Idle accounts, dropped searches, roots after a loss, `slash`, starved watches, reused ordinals, and receipts of an unknown lane or a retired key |
| `reconcile` | Bookings, accounts, gaps, `--record`, `--settle`, lasting findings, pending debits, charges, rows that are passed over |
| Access | Revoked tokens, names, retired certificates, amounts and part returns on disk, dropped rows, passbooks across payee banks |
| Other answers | Banks' lists, the page, what is held, `recorded`, periods, cursors, `--check`, payees' names, a payer's block that comes back |
| Stalls | Gateways, waiting rows, instant rejections, callbacks, and marks on a slow board |
| Mixed releases | A new log beside older gateways |

## What is not fixed

"In part" means that a fix holds for most cases, and that none was built for this remainder.

| Bug | State |
| --- | --- |
| [A restart on a starved machine misses a seal](bugs/busy-restart-misses-a-seal.md) | Tried |
| [An entry long before a lost one can cost a bond](bugs/sound-entry-behind-a-lost-one.md) | In part |
| [A second lost stretch can cost several bonds](bugs/shown-leaves-cost-a-bond-each.md) | In part |
| [Three neighbours' counts, lost after their entries were](bugs/shifted-watch-lends-false-links.md) | In part |
| [Lifts of a payer's block that only newer payments get through](bugs/one-lift-rejects-a-short-backlog.md) | In part |
| [A recased id that no table sent, if it is old or does not look random](bugs/json-id-paid-again-in-capitals.md) | In part |
| [A replacement whose first is only accepted again](bugs/follower-in-a-file-is-not-recalled.md) | In part |
| [A freeze that no lane had, after a restart and a rollback](bugs/leaderless-freeze-lost-in-a-rollback.md) | In part |
| [Orders that a rollback takes from the audit feed](bugs/rollback-takes-orders-from-the-audit-feed.md) | In part |
| [A cancellation at a gateway just before a rollback](bugs/cancellation-reaches-the-ledger-first.md) | In part |
| [A decision that comes before its `ref`](bugs/later-request-takes-an-acknowledged-part.md) | In part |
| [The relatives of a lost entry](bugs/lost-entry-silences-its-family.md) | In part |
| [A release that has left in no fetched file](bugs/unfetched-release-outranks-a-fetched-one.md) | In part |
| [A parking on old disks](bugs/rollback-brings-a-parking-back.md) | In part |
| [A lifted freeze in a very old backup](bugs/old-freezes-leave-no-room.md) | In part |
| [Over 36 gateways at Stripe](bugs/loops-exceed-stripes-transfers.md) | In part |
| [Slow payments beside a stopped watch, in a burst of demands](bugs/payments-slow-beside-a-stopped-watch.md) | In part. It is the price of a fix. |
| [A board that makes under a block a second stalls payments](bugs/slow-board-spaces-marks-too-widely.md) | In part |
| [A bank's new return after an undo](bugs/second-return-after-an-undo.md) | Not reached: fixes were only weighed |
| [The 31 payouts beside a lost hash](bugs/lost-hash-strands-its-list.md) | Not reached: fixes were only weighed |
| [A hold that is paid to another account still shows as held](bugs/still-held-disagrees-with-the-log.md) | Not reached: fixes were only weighed |
| [A withheld ordinal that is reused in a bond's first window](bugs/reuse-of-a-withheld-ordinal.md) | No fix is possible |
| [Two exports of one day in which nothing tells a repeat from a copy](bugs/exports-of-one-day-hid-a-repeat.md) | No fix is possible |
| [A log of 0.2.0 pays through today's gateways, and did no harm](bugs/new-log-pays-through-older-gateways.md) | No fix is possible |
| [One unreadable account holds up a whole table of random ids](bugs/unreadable-account-holds-up-a-table.md) | Not reached. It is the price of a fix. |

The first four [waits under overload](../docs/performance.md#overload) were not run again.

## What the fixes cost

`tallyway bench --rate 6000 --warmup 10 --seconds 120` ran on a new local cluster, on 32 cores, three times for each build in turn. Each run checked 780,000 payouts, with none wrong, refused or unfinished. Both watches ran, and no cost shows beyond the old build's range. Tables, restores and `reconcile` were not timed.

| Build | p99, ms | Longest, ms | Processor time, s |
| --- | --- | --- | --- |
| 0.3.0 | 28.7, 23.4, 22.3 | 129, 58, 65 | 991, 905, 922 |
| `d8f78f8c` | 23.5, 24.5, 24.3 | 44, 74, 51 | 910, 921, 921 |

## Seeds that failed

| Seed | Cause |
| --- | --- |
| 920035 `--site`, 930037 `--freezes` | [A ruling freed a cancelled payout](bugs/cancelled-payout-paid-after-a-ruling.md). |
| 920023 and 920029 `--rivals` | [The checks asked too much of a cancelled doubt](bugs/simulator-owed-an-end-to-cancelled-doubts.md). |
| 930029 `--keys` | [The ledger reported a doubt late](bugs/doubt-reported-late-after-a-release.md). |
| 940013, 940035, 940090 and 940098 `--brakes` | [A lost cancellation ended as `rejected`](bugs/lost-cancellation-ends-rejected.md). |
| 940054 | [A rollback beside a lost watch paid twice](bugs/lone-witness-lost-beside-a-rollback.md). |
| 950019 `--freezes` | [A freeze that no lane had was lost](bugs/leaderless-freeze-lost-in-a-rollback.md). That is fixed only in part. |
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
The plans `mixed-banks` (seed 94164) and `keyed-banks` (seed 94163) failed at a load average of about 400, with waits of 58 and 32 s where there was no fault. Neither paid twice.
The first left thousands of payouts unfinished, and was not traced. In the second, five cancellations met doubts, which were listed for a person as designed, and which its judge does not expect.
`StatementOutcomesTest` failed twice so, while a shard's leaders handed over because the board did not take their marks. [A flood](floods-tried-again.md) shows the same.

## Leads

Each was seen once or only read, and has no test.

- The scrub stops at a stream's first bad record, so behind a lost entry only a read finds more damage. In one run on real processes such an entry was not refilled, and it is not known whether a replica had read it.
- By reading, if a worker's demand for a lost entry takes the bond before any watch's does, a watch's range demand for it may take the next.
- A recount that cannot hear the board rebuilds 150 deadlines of past counts, and colluding accounts can stretch the reach further.
- One run of `reconcile` ended without its summary.
- A cancellation of a doubt at a bank with keys took over 10 s to answer, each time that it was repeated, on a loaded machine.
- A starved board with four nodes of 0.3.0, one watch down and 10,000 demands changed its leader 12 times. Whether leaders were removed as censors is not known.
- By reading, waiting evidence keeps marks 3 s apart, which can stall payments while fewer than two watches run.
- A shard that was resumed, and restarted before any watch was back, asked for `doubts resume --force`.
- By reading, over 1,024 free missed ranges in packed windows stop a watch from listing any account's convictions.
- By reading, `backup` still takes a watch or a board node that runs from another `--dir` for stopped.
- By reading, `--record` may take a second try on the seal's own day for the first debit, if that day's first statement is unread. A sum that includes rejected transfers may stay `batch`.
- By reading, a small release that fits can be recalled from a bank file along with a larger, earlier one that does not.
- One run of the script for shown leaves had none of its three demands answered. Another cluster's ports overlapped its own, and the next run passed.

## Promises that no record has checked

No independent checker of a record judged signatures, time limits other than the seal's, ageing, slashing, the connectors, the clients, upgrades or TLS. Those rest on the project's own tests, and on single scripts.
No checker under load judges the sliding hour or export. The sliding hour, a finished withdrawal, deliveries from cold stores and the sweep of old freezes each held in one run on real processes. The sweep of old tokens has had none.
