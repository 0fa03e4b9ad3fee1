# The bugs of 0.5.0, and where each stands

Rows and `K` numbers are those of the list of 0.5.0's known bugs. Each fix has [an entry](bugs/README.md). The [known issues](../docs/known-issues.md) are the open ones as a user sees them.
Earlier releases' bugs, failed seeds and leads are [kept apart](bugs-of-0.4.0-and-0.5.0.md).

## The list

| Row | State | Left |
| --- | --- | --- |
| 1.1 A crowded bucket hides a decision | [Fixed](vouching-for-what-can-be-verified.md) | One crowd can take each later bond, which needs a rule of the board. One colluding watch can pass a voided claim for all. |
| 1.2 One call, or many connections, halt a group | Fixed | A throw in background work can still end it in silence. |
| 1.3 Old disks pay twice | **Still open: see below.** Fixed in part for [a shard](grants-outlast-a-site.md), and for [a lane of five](asking-the-ledger-after-a-short-round.md) | Each entry says what remains. In a lane, a follower that stalls over a pressed seal can still [lose its doubt](../docs/known-issues.md): `OldDiskCheck` should take the lowest doubt of its peers, or keep the slot in the replicated state. |
| 1.4 A loss takes bond after bond | Fixed, in [the log](lost-objects.md) and [the watch](silence-is-no-loss.md) | A backup from before a write-off cannot catch up. K31 is fixed in part: `LastToAnswer` takes a board that is silent for 1 s for stopped, so an election lets the last replica leave. It should go by refused connections. |
| 1.5 Keys, tokens and logs | Fixed | K46 was not tried. The account key still signs pinnings. |
| 2.1 Stops | [Fixed](one-gate-for-stops.md) | A stop's search takes about 5 s for 100,000 unfinished payouts, and a file that is fetched meanwhile can carry the wage. |
| 2.2 Linked rows | [Fixed](linked-rows-keep-their-order.md) | |
| 2.3 Late orders | Fixed, at [the log](late-orders-at-the-log.md) and [the ledger](orders-say-what-they-saw.md) | An order with no `seen` that a proxy delays looks fresh. |
| 2.4 Bank files | Fixed | K13 and K15 were not tried. |
| 2.5 `owed` | [Fixed](what-is-owed-is-a-balance.md) | A `pay` that names an earlier try is not shown. |
| 2.6 The move from an old system | Fixed | Scattered shadow payouts are read slowly after a restart. |
| 2.7 Tables | Fixed | K9 was not tried. Two stray quotation marks with a space after each can still swallow a row. |
| 2.8 Ids that come again | [Fixed in part](ids-that-come-again.md) | **Over HTTP and in the library a twin id is still paid (K2).** K10 was tried and refused sound ids. K11 was not tried. |
| 3.1 Joint statements | [Fixed](one-verdict-for-a-link.md) | K67 was not tried. |
| 4.1 Resuming | Fixed | |
| 3.2 to 3.5, 4.2 to 4.6, and parts 5 to 7 | Not begun | Most have no marked test in this repository yet. |

**`shard-and-witnesses-put-back-pay-twice` (K1) paid twice again at 401d0388,** with eight clusters on the machine. It had passed once, just before its fix landed. It was not traced. By reading, the notes were over 250 ms late, and the other party's watch, which then stands in, was put back with the shard. If so, load alone reopens the bug.
In that run 40 other scripts of parts 1 and 2 passed. It was cut off before the rest of row 2.4, and rows 2.5 to 2.8.

What K1 and K20 leave had been written as two limits. They are open bugs, and stand in the known issues, with no marked test.

Several fixes begin only after `upgrade finish`, as the [changelog](../CHANGELOG.md) says.

## New bugs in 0.5.0

Three testers took the core, the connectors and the operator's tools, on real processes. They found 16 bugs. Each showed twice, and its control passed.

| Bug | State |
| --- | --- |
| A restored board [takes every bond, or gets receipts outside its windows](bugs/restored-board-takes-every-bond.md) | Fixed |
| A key that is rotated during a restore strands the lane | Fixed |
| [A return is told, and then lost](bugs/return-told-before-it-was-counted.md) | Fixed |
| [An older report overrules a newer](bugs/older-settlement-overrules-a-return.md) | Fixed |
| Stripe: [a slow look-up stops claw-backs](bugs/slow-stripe-got-no-claw-back.md), and [each start reads them all again](bugs/stripe-reread-every-claw-back.md) | Fixed |
| [A fast clock at an unfreeze](bugs/fast-clock-at-unfreeze-stops-ageing.md) | Fixed in part |
| A backup from before a write-off never catches up | Open, with a marked test |

These are open too. Their causes and cures come from reading.

| Bug, and how to show it | Cause, and a cure |
| --- | --- |
| **Totals and `owed` are short, and say that they are whole.** Run one lane of two for some seconds with its clock two hours ahead, restart it, and pay and reject 20 wages each. `owed` has 9 of 20. | `Book.advanceTo` never goes back, and `Lanes.readCurrent` cuts at the earliest lane's time. Bound a lane's time by the board's calendar, and answer `complete: false` while a lane has rows from the future. |
| **A lane that is not in force blocks orders.** Start a new lane's nodes, and sign nothing. Stops, tokens, limits and `unfreeze` answer 503, even after the lane is given up. | `SettingsExchange.merge` raises `groups` for any lane that offers, and it never falls. Raise it only for a lane that a certified status shows, and mend logs that have it. One node's old view of the board is no safe cap. |
| With 19 gateways, Stripe gets a fifth of its rate. | `StripeLimits` gives each one place, and lending only lowers that. From eight gateways on, let each hold what the ledger lends. |
| A cancelled claw-back whose answer Stripe lost stays in doubt. | `StripeProvider.lookUp` reads the claw-back's own group. Give it the reference that is reversed. |
| A file bank's settlement and its return that are read together leave the wage in doubt. | `TransferReports.outcome` has none for both. Use the ledger's new command that settles and returns at once. |
| A return that a look-up finds first has no `bank_code`. Not run again since such a return goes with its execution. | `Word.Returned` has no code. |
| A gateway on four cores has two requests out under `requests_at_once` of 1. | Each loop gets at least one. Share the count, as `Places` does. |

## What the fixes' testers found

Six more testers each took several fixes, on a machine whose load average was mostly 200 to 350, so they judged no timings. **Every one of them found a bug, and a fix had caused over half of those.** Each fix's entry has its own.
Those that are still open stand under "Left" above, apart from [a file bank's second return](bugs/older-settlement-overrules-a-return.md), and one that K24's fix caused: a cancellation just after the last watch dies keeps its lane's returns out of the feed until a watch is back. One try at that failed.

No tester has run these on real processes:

- The log's half of row 1.4, and the fixes for a restored board, a fast clock and a returning gateway.
- The second round of fixes, apart from those to reports, tables, rivals and batches.
- A site's snapshot under row 1.3, gateways with differing settings, and stops beside bank files.
- The page in a browser, descriptors at the log, and signing from a watch's pack.
- File banks and mirrors during a rolling upgrade.

The rolling upgrade itself held: forward, back, forward and finished under light load, and with two lanes and two shards on differing releases.

Many of the new tests were seen to fail on the old code, but not all. For rows 1.2's connections, 1.5, 2.4, 2.7, 2.8, 3.1 and 4.1, and for the second round, the evidence is mostly a script that failed before and passes now.
Most old tests that a fix changed were read by its tester, and found as strict. Two [were replaced after they failed](changed-tests.md#payinganewtest-no-longer-leaves-a-bar-to-chance). Ten cases of `moments.json` have lost their `unfetched` entry.

## Costs

**None has been timed on a quiet machine.** These are on the path of a payment or a file:

- Each round of grants waits for a sync at four board nodes. In one noisy run at 1,000 a second, the median wait rose from 131 to 192 ms, and the board's processor time by 22%.
- Every try and every receipt passes the gate for stops.
- JSON lines ask each lane for spellings.
- Rivals in a list take a round each, and a run of a table may be sent twice.

## Leads

Each was only read, or seen once.

- A cheat that yields one entry for each slow answer may hold a watch's mirror for days, since `LossPass` counts no silence while it advances.
- `lackedByAll` takes one damaged replica's word while the sound ones are down.
- `verify` exits 1 on a file of two single statements.
- JSON ids `007` and `7` for one worker were both paid.
- With the gateways down, an unsent payout's repeat in another batch reads `unknown`, and not `id_conflict`.
- A ruling of `executed` may delete the transport's copy of a file.
- `passbooks` refuses some true addresses of several lines.
- After a restore of the board, old receipts may convict until their windows are reserved again. The board also forgets rotations and amendments.
- After a rollback, a payment whose entry was written off may never be ruled `executed`.
- `stores set --none` may void backups that left volumes of ids to the stores. The manual asks for no new copy of the keys after `add-bank`.
- On starved cores, one lane had no window for 75 s after a replica's SIGTERM.
- With one shard down, `fetch` stops at the first file that needs it. It always begins with the first gateway, so another's half-done hand-over waits.
- While both object stores are silent, each cold read waits 5 s before it asks a peer.
- `reconcile`'s `LiveBooks.forEachChangeOfReturns` hides failures, and `Returns.wasUndone` scans a lane's changes on the replica's loop.
- The Go example does not check a checkpoint's origin.
