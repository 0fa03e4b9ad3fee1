# A file that takes its bank a day

## The problem

A provider takes 25 to 150 transfers a second, so ten million payouts take 18 hours at best. The queue was already on the log's disks, with a round for each bank. `LongQueueTest` gave a bank that takes 10 a second a file of 2,000,
with an age limit of a minute. **About 600 were paid, and the rest went to a person.** At the real limit of six hours that is all but 3 million.

Reading showed a second fault. A payout whose turn came while its bank was down was not tried again until the round had ended, which is the next day.

## When a payout ages

The limit exists because someone may pay by hand what seems stuck. A queue that moves, and says when each payout should leave, is not stuck.

| Option | Verdict |
| --- | --- |
| Raise the limit to two days | A cash-out at a dead bank would be paid two days late, with nobody asked. |
| Date each waiting payout anew, every three hours | Ten million notes each time, and `--unpaid` would hide them all. |
| Count from the bank's last payment of any kind | A payout that no gateway takes would never reach a person while others flow. |
| Keep the queue's progress in the leader's memory | A new leader would stop the whole file. |
| **Note in the book how far the queue has come, and when** | Chosen. |

Such a note is a `Turn`. It makes young again only the payouts from its slot on, so one that has been passed over ages from then. The book keeps the last 64 for each bank: with only the newest, a payout that was still on its way would fall behind it and be old at once.
The leader enters one when the payout at the front has aged a sixteenth of the limit, so an ordinary day has none. A file's progress does not count for a cash-out, which never waits behind it. Nor does a resumed payout's turn revive what was overdue before it.

## Looking back

Every 5 s a round goes back over the payouts that it has passed, until one of those fails again. So a million that can never go cost the others one reading in 5 s.

The first version lost 3 to 7% of a bank's rate. It found payouts that had been paid in the last 50 ms, whose news had not reached the book, and gave them a second place in the bank's line. `BackedUpBankTest` caught that.

## When it should leave

A look-up gives `expected_at_ms`: its place, by the pace of the last minute. Counting the place for each look-up would read 10,000 records. The leader reads them every 2 s instead, and keeps a few thousand points, which are right to one page or a thousandth.
It is no promise: it is absent for the first seconds of a leader, and a minute after the bank has stopped.

## Measured

`scripts/backlog-figures`, with one bank at 150 a second and an age limit of a minute, on four cores of a busy machine. **Ten million were not run.** Each column is one run, and the first used only the quick compiler.

| Rows in the file | 100,000 | 1,000,000 |
| --- | --- | --- |
| a log replica's live heap, against 60 MB before; and after all were killed and restarted | 195; 178 MB | 258; 227 MB |
| p99 of 300 cash-outs a second at all banks, with the queue; and after the restart | 340; 199 ms, against 174 before | 73; 110 ms |
| the file's payments a second, at the same two times | 123; 102 | 143; 105 |
| stopped for their age | none | none |

Most of the growth is probably the counts' tiles, which [are bounded](counts-log-and-sweep.md). The larger run has no control, since its cold cluster could not carry the load before the file.
About 25 s after the restart, the last payout was expected in 3.7 hours, where the bank's limit gives 1.9. The pace then rested on a cold start, and on cash-outs that took the bank first.
