# The bugs of 0.5.0, and where each stands

Rows and `K` numbers are those of the list of 0.5.0's known bugs. Each fix has [an entry](bugs/README.md). The [known issues](../docs/known-issues.md) are the open ones as a user sees them.
Earlier releases' bugs, failed seeds and leads are [kept apart](bugs-of-0.4.0-and-0.5.0.md).

## The list

| Row | State | Left |
| --- | --- | --- |
| 1.1 A crowded bucket hides a decision | [Fixed](vouching-for-what-can-be-verified.md) | One crowd can take each later bond. The rule that was proposed for the board is unsound. One colluding watch can pass a voided claim for all. |
| 1.2 One call, or many connections, halt a group | Fixed | A throw in background work can still end it in silence. |
| 1.3 Old disks pay twice | Fixed for [a shard](grants-outlast-a-site.md) and [a lane of five](asking-the-ledger-after-a-short-round.md), each at the second try | No tester has rerun the lane's old-disk scripts on the second fix. |
| 1.4 A loss takes bond after bond | Fixed, in [the log](lost-objects.md) and [the watch](silence-is-no-loss.md) | A backup from before a write-off cannot catch up. |
| 1.5 Keys, tokens and logs | Fixed | K46 was not tried. The account key still signs pinnings. |
| 2.1 Stops | [Fixed](one-gate-for-stops.md) | A stop's search takes about 5 s for 100,000 unfinished payouts, and a file that is fetched meanwhile can carry the wage. |
| 2.2 Linked rows | [Fixed](linked-rows-keep-their-order.md) | |
| 2.3 Late orders | Fixed, at [the log](late-orders-at-the-log.md) and [the ledger](orders-say-what-they-saw.md) | An order with no `seen` that a proxy delays looks fresh. |
| 2.4 Bank files | Fixed | K13 and K15 were not tried. |
| 2.5 `owed` | [Fixed](what-is-owed-is-a-balance.md) | |
| 2.6 The move from an old system | Fixed | Scattered shadow payouts are read slowly after a restart. |
| 2.7 Tables | Fixed | K9 is fixed only for cents under `amount`, where the index has the accounts' history. A rare sound cell of two lines is now refused. |
| 2.8 Ids that come again | [Fixed in part](ids-that-come-again.md) | A twin is still paid if its first spelling is from before the finish, or from a leader's last 50 ms (K2). K10 was tried and refused sound ids. Most of K11 remains. |
| 3.1 Joint statements | [Fixed](one-verdict-for-a-link.md) | K67 was not tried. |
| 4.1 Resuming | Fixed | |
| 4.6 Stalls, the tail and overload | [Shorter on separate machines, and not on one. Every goal is missed.](tracing-single-payouts.md#after) | K81 and K83 are fixed, and K82 in its choice of leader. K77 and K79 are fixed in part. K109 was only profiled. K75, K78, K80, K87 to K89 and K115 were not tried. |
| 3.2 to 3.5, 4.2 to 4.5, and parts 5 to 7 | Not begun | Most have no marked test in this repository yet. |

Several fixes begin only after `upgrade finish`, as the [changelog](../CHANGELOG.md) says.

## New bugs in 0.5.0

Three testers took the core, the connectors and the operator's tools, on real processes. They found 16 bugs. Each showed twice, and its control passed.

| Bug | State |
| --- | --- |
| A restored board [takes every bond, or gets receipts outside its windows](bugs/restored-board-takes-every-bond.md) | Fixed in part. [Old receipts still convict](bugs/restored-board-convicts-old-receipts.md), with a marked test. |
| A key that is rotated during a restore strands the lane | Fixed |
| [A return is told, and then lost](bugs/return-told-before-it-was-counted.md) | Fixed |
| [An older report overrules a newer](bugs/older-settlement-overrules-a-return.md) | Fixed |
| Stripe: [a slow look-up stops claw-backs](bugs/slow-stripe-got-no-claw-back.md), and [each start reads them all again](bugs/stripe-reread-every-claw-back.md) | Fixed |
| [A fast clock at an unfreeze](bugs/fast-clock-at-unfreeze-stops-ageing.md) | Fixed in part |
| A backup from before a write-off never catches up | Open, with a marked test |

Six of the other seven are fixed, and have [entries](bugs/README.md): a fast lane's totals, a lane that is not in force, Stripe's rate and its cancelled claw-back, a settlement and return that are read together, and `requests_at_once`.
A return that a look-up finds first had no `bank_code`. That has not been run again.

## What the fixes' testers found

Six testers took the first fixes, and each found a bug. Four more took the later ones and the work on speed:

| Find | State |
| --- | --- |
| A restored board convicts old receipts. | Open |
| [A silent log let a claw-back be made twice.](bugs/silent-log-denies-a-claw-back.md) | Fixed, and its script rerun in the form that cancels |
| [One odd row let cents be paid.](bugs/one-odd-row-let-cents-be-paid.md) | Fixed; its script was not rerun |
| [A silent lane passed for a mark,](bugs/silent-lane-passed-for-a-mark.md) so twins were paid and sound ids held. | Fixed, and its scripts rerun |
| [A short fault refused cash-outs behind a backlog.](bugs/short-fault-refused-behind-a-backlog.md) | Fixed; its script was not rerun |
| Nothing names the payment that a held twin repeats. | Open |

**No tester has tried those four fixes.** Nor has one run these on real processes:

- A copy of a lane that starts while the original reboots with followers still replaying. That is [the one rule of safety that was changed for speed](the-same-machine.md).
- The board's dates for a fast lane, a lane that is not in force, and the last replica in a board's election. Their own scripts pass.
- A slow gateway's late `executed`. A tester aimed at it, but did not confirm that it fired.
- `SealRoom`, on starved replicas; and a rollback of the ledger with mixed releases.
- Gateways with differing settings, eight or more at Stripe, and stops beside bank files.
- The page in a browser, descriptors at the log, and signing from a watch's pack.
- File banks and mirrors during a rolling upgrade.

The rolling upgrade held again after the work on speed: forward, back, forward and finished, under light load.

Most new tests were seen to fail without their fixes. Tests that guard against over-refusing mostly were not, and three changes for speed have no test of their own: the ledger's loop for sending, fewer handshakes, and the cached authorities.
Testers read the [changed tests](changed-tests.md) of the fixes, and only skimmed those of the work on speed. `LoneWitnessTest` was found weaker and was tightened, and nobody read it again.
Two new tests were loosened as their code changed: `FarWitnessesTest` allows 203 calls and not 201, and `RouteQueueTest`'s calm lead-in is 5 and not 3.
What is left of K2 in two commands at once, and of K9, has no marked test. Ten cases of `moments.json` have lost their `unfetched` entry.

**[Seven of 1,000 new seeds do not finish](bugs/seeds-that-do-not-finish.md),** and were not traced. The eight scripts of floods and backlogs pass at f742a6f0.

## Costs

| Fix | Cost |
| --- | --- |
| Every grant waits for the board's notes. | **With under four board nodes in reach, payments stop at once.** At 6,000 a second, the median wait rose from 12.3 to 12.9 ms, and the board's time from 114 to 220 µs a payment. |
| Twins are caught in the lane. | An id with capitals or leading zeros needs a second lane to be up. Singly it took about 1 ms more. In the simulator, a file of such ids went a quarter slower. **The load generator's ids are plain, so no other figure has this cost.** |
| A lane keeps its doubt of old disks. | After a power cut with one replica down, a log with no gateway token needs one, or a person. |
| The gate for stops, and rivals' turns | Neither shows in a profile. |

## Leads

Each was only read, or seen once.

- A cheat that yields one entry for each slow answer may hold a watch's mirror for days, since `LossPass` counts no silence while it advances.
- `lackedByAll` takes one damaged replica's word while the sound ones are down.
- `verify` exits 1 on a file of two single statements.
- With the gateways down, an unsent payout's repeat in another batch reads `unknown`, and not `id_conflict`.
- A ruling of `executed` may delete the transport's copy of a file.
- `passbooks` refuses some true addresses of several lines.
- A restored board forgets rotations and amendments. The lane then issues again, presumably under the retired key.
- After a rollback, a payment whose entry was written off may never be ruled `executed`.
- `stores set --none` may void backups that left volumes of ids to the stores. The manual asks for no new copy of the keys after `add-bank`.
- On starved cores, one lane had no window for 75 s after a replica's SIGTERM.
- With one shard down, `fetch` stops at the first file that needs it. It always begins with the first gateway, so another's half-done hand-over waits.
- While both object stores are silent, each cold read waits 5 s before it asks a peer.
- `reconcile`'s `LiveBooks.forEachChangeOfReturns` hides failures, and `Returns.wasUndone` scans a lane's changes on the replica's loop.
- The Go example does not check a checkpoint's origin.
- `RefLookUp` walks a wage's earlier tries one look-up at a time. On starved cores, try 108 was stuck at `awaiting_ref`.
- `write-off --confirm` of 6,128 entries had not ended after 90 s, on a loaded machine. `Mirror.contradicted` is not stored, so a receipt might slip out after a restart.
- Marks that are stored just after a lane cedes its ids might miss the new lane's copy. Six tries in a rig paid no twin.
- A fast lane that starts while the board is stalled may still date its rows ahead.
- With one place at Stripe, a cash-out waited 28 s behind a list of 24.
- `AbsentReplicaTest` has twice missed a seal at a load average over 250, where its replicas took over 20 s to start.
