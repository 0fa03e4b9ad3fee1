# The upgrade to 0.3.0

## The question

Can a running deployment of each earlier release reach 0.3.0 by the changelog alone, and then use what is new?

`UpgradeTest` and the promise check's plan `upgrade` move a local cluster under load, and `FrozenDataTest` opens each release's files. None of them had separate
parties and packs, an `http` or file bank, an old backup, an old client, or a new feature on old data. So those were tried by hand.

## The deployments

Each old release held its own ceremony for 11 parties, and packed each node into a folder of its own: 7 board nodes, 3 replicas for each lane and shard, 2 gateways and
2 watches, over TLS on three cores. The seal deadline was 120 s. One bank used the `http` adapter and one took files. The sandbox bank stayed on the old release.

Before the upgrade each had a backlog of 1,000 at a bank that was down, 10 payments in doubt, 3 in a bank's file, 60 unpaid receipts, and saved proofs, demands, a statement,
a board audit and backups of four nodes. 60 demands were filed once the old log had stopped, and were open when the new one started.

| | 0.1.0 (7a7aeed) | 0.2.0 (0b5e62a), two lanes | 0.2.1 (1ba0dbf7) |
| --- | --- | --- | --- |
| Order | board, watches, pause | board, pause, watches | half the board, pause, watches, the rest |
| From `pause` to `resume` | 22 s | 37 s, on a disturbed disk | 18 s |
| Backlog, doubts and unpaid receipts | all paid | all paid | all paid |
| Paid twice, by the bank's own list and its files | none | none | none |
| Open demands | answered, no conviction | the same | the same |
| Old decisions sent again | the same receipts | the same | the same |
| Saved receipts, proofs and demands; the passbook; the board audit | verify, or carry on | the same | the same |
| Saved statement | verifies, but is not called complete, since no watch signed it | complete | complete |
| Feed from the old cursor | had no feed | one `paid` for each | one `paid` for each |
| Old backups of a log, ledger, watch and board node | restored and ready; the two replicas then took a peer's state | the same | restored and ready |
| 0.2.1's Java and Python engines and its commands, with the old tokens | work | work | work |
| Tokens, a freeze, limits, a batch | work | work | work |
| Releasing an old hold, replacing an old payout | once the old decision is sent to `/v1/payouts` | work, once each | work, once each |
| Totals against the bank's list | **lack 0.1.0's decisions** | equal | equal |
| Two object stores, then an emptied replica and a running backup | work | work | work |

Those histories were too short to be packed. So a local cluster of 0.2.1 also paid 60,000 payouts, and was then started from the unpacked OCI image of 0.3.0 with two
SeaweedFS stores. Each replica packed that history and dropped 8 objects. 5,000 repeats got the same receipts, 200 proofs and 200 demands were answered, and a
statement of 1,200 entries was complete. No read of an object failed.

`promisecheck/run local upgrade --from OLD/tallyway --rate 200 --seed 30901` went from 0.2.1 to 8db7017d, with 68,432 decisions and six killed leaders, and broke no promise.
It ran once, untimed, on three cores. The runs by hand were of 7f50ced2, and the archive and the image of 9042d2fc.
All came before de1f1469, which encrypts the amounts that the log stores.

## What it found

- **Totals and exports leave out 0.1.0's decisions, even those that are paid after the upgrade.** One bank executed 1,001 such payments, and `totals` had no line for it.
  The log cannot open those decisions. The changelog now says to finish them first. The answer itself does not say that it is short.
- The changelog did not say that a `.accounts` file needs mode 600. `init pack` refused it, and said why.
- 0.2.1's client throws on the reason `over_limit`, so it cannot list what needs a person once a limit has held something. The library's upgrade is the changelog's first step.
- The frozen data had no token, freeze, limit, batch, release, reissue or barred id, so a later release could have dropped any of them unnoticed. `scripts/freeze-data` now leaves one of each,
  and `FrozenDataTest` checks that each still holds and can be lifted.

A wrong guess: after the upgrade from 0.2.0, commands timed out for over a minute, which looked like a fault of the conversion. The ledger's own metrics showed ten syncs of 2.5 to 10 s, on a disk that other work shared.

## Not tried

Separate machines, systemd, a container runtime, Stripe, the Go example, and a whole lane restored from old backups. A deployment with the sandbox bank takes any account, so the refusal of
accounts that are no IBAN was not met either.

## The changelog

It had 14,000 words, mostly one line for each bug. It now has under 3,000. One merged list of steps for all three releases would have made an operator of 0.2.1 read twice as much,
so each older release keeps only those of its own steps that still hold.
