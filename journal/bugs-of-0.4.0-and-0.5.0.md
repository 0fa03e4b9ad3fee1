# The bugs of 0.3.0 and 0.4.0, as they stood at 0.5.0

Each fix has [an entry](bugs/README.md) with its test and its cost. The [known issues](../docs/known-issues.md) name the tests of the open ones.

| Kind | Fixed in 0.4.0 |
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

## What 0.4.0 left

Release 0.4.0 had 25 known issues, where 0.3.0 had 11. Each patch had left a narrower case behind, and 18 were fixed only "in part". So 0.5.0 took each family at its root, under one rule:
where the system cannot know, it refuses, waits or lists the case for a person. A narrower guess counts as no fix.

| Family | Its bugs | Its rule |
| --- | --- | --- |
| Respelt ids | [A recased id](bugs/json-id-paid-again-in-capitals.md), [an unreadable account](bugs/unreadable-account-holds-up-a-table.md) | [An irregular id leaves marks](irregular-ids-leave-marks.md). |
| Decisions that name others | [A replacement](bugs/follower-in-a-file-is-not-recalled.md) or [a release](bugs/unfetched-release-outranks-a-fetched-one.md) in a file, [a lost turn](bugs/later-request-takes-an-acknowledged-part.md), [a moved hold](bugs/still-held-disagrees-with-the-log.md) | [A recall takes back](a-recall-takes-back.md), [an early payout is listed](turns-of-early-payouts.md), and [what is held is a bound](what-a-statement-says-is-held.md). |
| Orders across a rollback | [A freeze](bugs/leaderless-freeze-lost-in-a-rollback.md), [the audit feed](bugs/rollback-takes-orders-from-the-audit-feed.md), [a cancellation](bugs/cancellation-reaches-the-ledger-first.md), [a parking](bugs/rollback-brings-a-parking-back.md), [a lifted freeze](bugs/old-freezes-leave-no-room.md) | [Witnesses keep the orders](witnesses-keep-the-orders.md). |
| What a bank means | [A payer's block](bugs/one-lift-rejects-a-short-backlog.md), [a return after an undo](bugs/second-return-after-an-undo.md) | [An unclear word makes nothing final](what-a-bank-means.md). |
| An entry lost for good | [The entry before it](bugs/sound-entry-behind-a-lost-one.md), [a second stretch](bugs/shown-leaves-cost-a-bond-each.md), [its neighbours' counts](bugs/shifted-watch-lends-false-links.md) and [proofs](bugs/lost-hash-strands-its-list.md), [its relatives](bugs/lost-entry-silences-its-family.md) | [A loss is written off once](writing-off-an-entry.md). |

Five more were ended later: [repeats with a `ref` that jammed](bugs/repeats-with-a-ref-jam.md), [a first seal that restates many paid gaps](an-excluded-window-costs-its-bond.md), [a hold that is paid to another account](what-a-statement-says-is-held.md), [marks on a slow board](notes-beside-the-blocks.md) and [many gateways at Stripe](lending-stripes-places.md).

These remain.

| Bug | State |
| --- | --- |
| [Three neighbours' counts, lost before a write-off](writing-off-an-entry.md) | Open. It stops a lane. |
| [Long stalls after a fault](where-the-time-goes.md) | An open delay |
| [A bank's rate while an eighth gateway is added](lending-a-banks-rate.md#checked-independently) | An open delay |
| [A paid gap that a watch which was long down cannot concede](an-excluded-window-costs-its-bond.md) | An open delay |
| [A restart on a starved machine misses a seal](bugs/busy-restart-misses-a-seal.md) | A [limit](../docs/limits.md) |
| [A withheld ordinal that is reused in a bond's first window](bugs/reuse-of-a-withheld-ordinal.md) | A limit |
| [Two exports of one day in which nothing tells a repeat from a copy](bugs/exports-of-one-day-hid-a-repeat.md) | No fix is possible |
| [A log of 0.2.0 pays through today's gateways, and did no harm](bugs/new-log-pays-through-older-gateways.md) | No fix is possible |

These have no test, and were only read or seen once:

- A refusal whose bar takes over 3 s [reads `invalid` on its repeat](upgrade-to-0.5.0.md).
- A crooked log that was restarted at once [did not lead within 90 s](shared-cases.md).

The first four [waits under overload](../docs/performance.md#overload) were not run again.

## What the fixes of 0.4.0 cost

`tallyway bench --rate 6000 --warmup 10 --seconds 120` ran on a new local cluster, on 32 cores, three times for each build in turn. Each run checked 780,000 payouts, with none wrong, refused or unfinished. Both watches ran, and no cost shows beyond the old build's range. Tables, restores and `reconcile` were not timed.

| Build | p99, ms | Longest, ms | Processor time, s |
| --- | --- | --- | --- |
| 0.3.0 | 28.7, 23.4, 22.3 | 129, 58, 65 | 991, 905, 922 |
| `d8f78f8c` | 23.5, 24.5, 24.3 | 44, 74, 51 | 910, 921, 921 |

## What the fixes of 0.5.0 cost

The same command, on 32 cores, three times for each build in turn. Each run checked 780,000 payouts, with none wrong, refused or unfinished. No cost shows beyond the old build's range. Tables, irregular ids and `reconcile` were not timed.

| Build | p99, ms | Longest, ms | Processor time, s |
| --- | --- | --- | --- |
| 0.4.0 | 36.0, 26.2, 24.1 | 148, 56, 49 | 1,052, 984, 940 |
| `06d84a3f` | 24.6, 25.1, 25.6 | 46, 66, 56 | 978, 983, 962 |

## Seeds that failed

| Seed | Cause |
| --- | --- |
| 920035 `--site`, 930037 `--freezes` | [A ruling freed a cancelled payout](bugs/cancelled-payout-paid-after-a-ruling.md). |
| 920023 and 920029 `--rivals` | [The checks asked too much of a cancelled doubt](bugs/simulator-owed-an-end-to-cancelled-doubts.md). |
| 930029 `--keys` | [The ledger reported a doubt late](bugs/doubt-reported-late-after-a-release.md). |
| 940013, 940035, 940090 and 940098 `--brakes` | [A lost cancellation ended as `rejected`](bugs/lost-cancellation-ends-rejected.md). |
| 940054 | [A rollback beside a lost watch paid twice](bugs/lone-witness-lost-beside-a-rollback.md). |
| 950019 `--freezes` | [A freeze that no lane had was lost](bugs/leaderless-freeze-lost-in-a-rollback.md). |
| 970024 `--liar` | [A client waited 2 s for a dead board node](repairs-that-gave-up-early.md). |
| 770050 `--cheats`, 770032 `--files` | Both are fixed: see [the bond](an-excluded-window-costs-its-bond.md) and [the file bank](a-file-bank-in-the-simulator.md). They were 2 of 1,100 new seeds at 9a157e4b, 100 in each of eleven modes. In the first, a new bond's first window both releases a withheld leaf and reuses an ordinal. |
| 1 `--load 1200 --file 4000 --apart --watches 3 --fault SITE_CUT` | [Since traced and fixed](bugs/returning-gateway-sends-cash-outs-to-the-backlog.md). At 25bc4f6a, some cash-outs that came as the cut healed were answered unpaid, and paid over 2 s late, so `SitesTest` failed. Later changes of timing hide it. [A guess at the cause](a-takeover-traced.md#a-cut-site). |
| 880038, 880055 and 880077 `--files`; 880086 `--site` | Both are fixed: [a pause between enquiries outlasted a resumption](a-file-bank-in-the-simulator.md), and [an honest lane missed its seals](bugs/follower-waits-with-a-pressing-seal.md). They were 4 of 400 new seeds at 3a1f863a, 100 each with `--cheats`, `--files`, `--site` and `--identities`. |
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
The first left thousands of payouts unfinished. Load was the wrong guess: the plan gave three banks an option that gateways refuse. In the second, five cancellations met doubts, which were listed for a person as designed, and which its judge did not expect. The option is gone, and the judge now accepts such a listing if the cancellation was answered `in_doubt`. It was not: [the log insisted for as long as the client waited](bugs/cancelled-doubts-were-paid.md). A first change to the judge did not ask for that answer, and hid this. Both plans pass since the fix.
`StatementOutcomesTest` failed twice so, while a shard's leaders handed over because the board did not take their marks. [A flood](floods-tried-again.md) shows the same.

At a load average of 240 to 580, a run of CI at a3197b39 was stopped after 78 of 148 jobs. `GrowthTest` timed out, `ReleaseTest` failed, `AbsentReplicaTest` left 1,874 payouts unfinished, `AddedLanesTest` met a lane with no leader, and two tests of the page got exit code 3. None was traced.

## Leads

Each was seen once or only read, and has no test.

- A simulated power cut beside a file stalled cash-outs for 24 to 26 s, with three or four changes of leader, halfway through the rebuilding of the path.
- The simulated lane's calm capacity fell from 9,000 to 7,500 a second during the last changes to the path.
- A ledger whose commits take over 6.5 s pays nothing, and rows that its door turns away lose their order.
- By reading, replicas that were moved by copying their disks skip the wait for a copy if their old machines boot again.
- A cancellation by id takes 10 s when no gateway answers it at all.
- One run of `reconcile` ended without its summary.
- A starved board with four nodes of 0.3.0, one watch down and 10,000 demands changed its leader 12 times. Whether leaders were removed as censors is not known.
- A shard that was resumed, and restarted before any watch was back, asked for `doubts resume --force`.
- By reading, a sum that includes rejected transfers may stay `batch`.
- One run of the script for shown leaves had none of its three demands answered. Another cluster's ports overlapped its own, and the next run passed.

## Promises that no record has checked

No independent checker of a record judged signatures, time limits other than the seal's, ageing, slashing, the connectors, the clients, upgrades or TLS. Those rest on the project's own tests, and on single scripts.
No checker under load judges the sliding hour or export. The sliding hour, a finished withdrawal, deliveries from cold stores and the sweep of old freezes each held in one run on real processes. The sweep of old tokens has had none.
