# The upgrade to 0.5.0

## The question

Does a running deployment of each earlier release reach 0.5.0 by the changelog's steps, with nothing lost or paid twice, and with its bond?

`UpgradeTest` moves 0.4.0 under load, but takes 0.1.0 through 0.4.0 only with `down` and `up`. `FrozenDataTest` opens each release's files at rest. [The trials for 0.3.0](upgrade-to-0.3.0.md) were run by hand, and could not be repeated.
None of them made two upgrades in a row on running nodes, which every release before 0.4.0 now needs.

## The trial

`scripts/upgrade-trial RELEASE` founds a local cluster on that release, with 7 board nodes, 3 log and 3 ledger replicas, 2 gateways and 2 watches, and the default seal deadline of 30 s.
The sandbox bank stays on the old release. An engine pays about 20 a second throughout, by receipts and, from 0.2.0, also by `/v1/payouts`.

The first release, and then 0.4.0 too, leaves:

- a backlog of 1,000 at a bank that is down, and 10 doubts, half of them at an `http` bank without fences. Those stay so until 0.5.0 runs, which is harder than 0.2.1's step of letting the doubts empty.
- 50 paid, 20 unpaid and 5 cancelled receipts; proofs, answered demands, a passbook, a statement, a board audit and a cursor of the feed;
- backups of a log, a ledger, a watch and a board node;
- 20 demands that are filed while its log is stopped and the watches are frozen, so that the next release's log must answer them.

At the end the bank's own list must equal what was decided and not cancelled, in id, amount and account. No id may have had two receipts, and the bond, its number and the convictions must be as at the start.
Payouts must be paid unasked, and be found from the old cursor. Each paper must verify, each old passbook must give a complete statement with the right outcomes, and each backup must restore to a ready node.

## Results

All on four cores, which each trial but the last shared with another cluster or a build. So the times are upper bounds, and no measure of the pause. The last release was 300dca3b, or d504e8fd where the index was upgraded too. Releases before 0.3.0 have no index.

| From | Payments, each made once | `pause` to `resume`, s | Engine's longest wait, s | Result |
| --- | --- | --- | --- | --- |
| 0.1.0 (7a7aeed) | 9,750 | 33 and 45 | 42 | passed |
| 0.2.0 (0b5e62a) | 8,880 | 49 and 56 | 53 | passed |
| 0.2.1 (1ba0dbf7), watches after the first pause | | 18, and no second | | **the second `pause` exited 3** |
| 0.2.1, watches before it | 6,710 | 20 and 44 | 42 | passed |
| 0.3.0 (e795ae19), index left on 0.3.0 | 5,000 | 11 and 17 | 16 | `status` exited 1, and rightly named the index |
| 0.3.0, index upgraded | 4,980 | 13 and 14 | 13 | passed |
| 0.4.0 (3aa52690), index left on 0.4.0 | 2,770 | 22 | 18 | passed |
| 0.4.0, index upgraded | | 27 | over 120 | **the engine gave up,** while the machine's disk stalled |
| 0.4.0, index upgraded, to 94030be8 | 2,200 | 13 | 12 | passed |

The script at first left the index out, against the manual's steps. In the run where the engine gave up, other work stalled the machine's disk for two minutes: Linux gave 98% as the pressure on I/O, and the load average was 500.
A board node took 61 s to be ready, and the shard had no leader for 52 s. Then the backlog was paid unasked and the backups were restored, but the run ended before its last checks. Its bank had made 2,420 payments, none twice. It was repeated once, unchanged, on 94030be8, with four cores of its own and no such stall.
The run from 0.3.0 makes the same upgrade from 0.4.0, with the index.

## What it found

**The steps did not lead from 0.2.x to 0.5.0.** The manual of 0.4.0 restarts the watches after the pause. A watch of 0.2.x keeps no past counts, so it lacks those that the new log kept meanwhile, and `pause` does not count it for hours.
Each release's steps were right alone, and 0.3.0's even gave the wait. But the operator met it with the log paused, in the middle of the second upgrade.

| Option | Why |
| --- | --- |
| Have `pause` pass over the gap. | No: that is 0.4.0's command, and a demand for those counts would cost the bond. |
| Wait for up to 8 hours between the upgrades. | It remains the way on for whoever has already upgraded in the old order. |
| **Restart the watches before the pause, on the way to 0.4.0.** | Chosen. From 0.1.0 that was the order already. |

By reading, the changelog had three more faults. It said to upgrade the pinned watches "first", where the manual and every test take them after the pause. It did not say when to set `not_taken_on_4xx` or the new `payee_codes`, though a gateway of 0.4.0 sends nothing to a bank with an option that it does not know.
And the older releases' steps linked to the upgrade without a pause, which they cannot use.

## The frozen data

The pack of 0.5.0 adds two stops and a lifted one, a payout that a stop has caught, a mirror bank with imported rows and a shadow payout that is still open, a joint link, a spare bond order, and a replica's record of its machine.
Its board began at level 6, its watches hold the shard's orders, and its log and ledger have peer version 5. It has no write-off, since other tests start from the newest pack and need a whole history.

`FrozenDataTest` once got `invalid` where it expects `over_ref`, while three test classes and a trial shared four cores. By reading: that refusal bars the id, a bar that takes over 3 s is answered `retry`, and a repeat of a barred id is `invalid`.
Both are refusals, and nothing is paid. The assertion is unchanged. In the disk's stall, the same test also waited over 60 s for a hold.

## Not tried

Separate machines and packs, systemd, two lanes, a bank that takes files or has keys, object stores, a whole group restored from old backups, and a doubt that needs a person's ruling. `FrozenDataTest` covers a file bank at rest.
