# What ending the known losses cost

## The question

The counts went to disk, ids gained a journal, shards gained marks on the board, and early grants went. None of that was speed work, so this entry records the price before any is won back.

## Method

```sh
scripts/cost-of-a-payment --rate 6000 --warmup 20 --seconds 120
scripts/cost-of-a-payment --rate max --batch 100 --warmup 12 --seconds 18
```

Release 0.2.1 and commit 007a8fa0 took turns three times on one 32-core machine that ran nothing else, with three replicas and instant banks. Every answer was checked, and none was wrong, refused or unfinished.

| | 0.2.1 | With the fixes |
| --- | --- | --- |
| At 6,000 a second: added p50, ms | 6.7, 6.5, 6.5 | 7.3, 6.8, 10.1 |
| Added p99, ms | 16.6, 14.9, 14.2 | 16.9, 15.6, **5,927** |
| Cores, with the bank and the generator | 9.2, 8.6, 8.7 | 10.2, 9.9, 12.5 |
| The log's µs a payment | 536, 509, 518 | 689, 663, 857 |
| The watches' | 142, 139, 137 | 205, 197, 250 |
| The ledger's | 250, 239, 244 | 239, 238, 265 |
| The board's | 111, 108, 105 | 121, 113, 166 |
| Most in lists of 100, thousands a second | 111, 134, 124 | 85, 89, 68 |
| The log's µs a payment then | 102, 76, 87 | 154, 146, 180 |
| The watches' | 26, 20, 21 | 50, 47, 72 |

## What it shows

- **Lists lost 31%** by the medians, and single payouts take 1.5 more cores. Nearly all of it is in the log and the watches, which are the roles that keep counts.
- The fixes were not timed one by one on this machine. Alone, [the counts](counts-on-disk.md) went from 5 to 22 µs a decision, and from 81 bytes written to about 1 KB. Five nodes keep them, which makes 85 µs of the 100 that a payment in a list gained. [The journal of ids](journal-of-ids.md) takes under 0.35 µs to write. The marks do not show in the ledger's figure.
- **The third run stalled for about 6 s, and the cause is not known.** Its logs were not kept. That run took 54 s longer than the other two outside its timed parts, and the run of 0.2.1 before it took 15 s longer, so the machine's disk may have been slow. But the counts now write twelve times as much, so they may have slowed it. Three earlier runs of 10 s had a p99 of 18 to 21 ms. Six later runs of two minutes, three of them at 8d11cbca, had a p99 of 16 to 23 ms and no wait over 116 ms. In those the cluster wrote about 13 GB a run, and a probe's slowest sync took 48 ms. Trace this before trusting the tail.
- Removing early grants costs [one round between sites](one-way-to-a-grant.md), which one machine does not show.

## Scripts that a rule has outdated

The regression scripts from earlier testing were run against this work. These no longer apply as written:

| Script | The rule | Now covered by |
| --- | --- | --- |
| Each that reads a file bank's `outbox` | A plain outbox needs `refuses_repeated_files`. They were run with that one setting added. | `FetchingTest`, for the default |
| Five with an `http` bank | It must declare `never_resent` or `idempotency_key`. They were run with that added. | `DeclarationsTest` |
| `flipped-bit-in-early-file-stops-replica` | There are no early grants. | `EarlyReceiptsTest`, which flips every byte |
| `text-id-paid-twice-after-resave` | A table brings no new id such as `000101`. | `TableIdCheckTest`, `ResavedRowsTest` |
| `wrong-bank-line-gets-tick`, `pasted-line-passes-unchecked` | Free text earns no tick. | `BankLinesTest`, `pages.test.ts` |
| `report-filed-with-another-file` | `FF01` is not about the payee, and rejects nothing. | `ReportsTest` |
| `check-provider-exports` | Other payments are `awaited`, where it passes over only `missing`. | `ReconciliationTest` |
