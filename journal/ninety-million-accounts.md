# Ninety million accounts in a lane

## The allowance

**The problem.** A count's proof holds its tag's whole bucket. An entry demand claimed board space for 100 rows, which random tags pass at about 50 million accounts.

The first guess was that 90 million would therefore slash an honest operator. By arithmetic it would not: a claim over 4 KiB counts double, which hides buckets of up to about 220 rows.
The danger is real further on. `FloodTest` seals full buckets of 512 rows and floods them, and under the old rule a demand is overdue within 2,000 blocks.
That test passed wrongly twice before it failed, because blocks are compressed: first its rows were zeros, and then every answer showed the same bucket.

| Option (reasoned) | Why not |
| --- | --- |
| Always claim for 512 rows | Entry demands fall from about 58 a second to 13, in every deployment, and a victim of withheld entries needs many. |
| Claim for 256 | It halves the rate for all, and only moves the limit. |
| Bound the accounts by the lane's decisions, which the board knows | At the design load that reaches 512 rows in ten days. |
| Put the number of accounts in the seal | A signed format changes, and the number is the operator's word. |
| Remember the largest bucket answered | New replicated state, and the operator can raise it once and for ever. |
| **Charge the excess when the answer is taken** | Chosen. |

It needs no new state, and costs a lane under 50 million nothing. The bucket may be overdrawn, so admission slows to what the answers really take. The charge comes late,
so a first burst is admitted at the small claim. A full bucket is a quarter of the deadline's answer space, and the largest answer is 2.2 times its claim, so that burst still fits.
An overdrawn bucket must read as empty and not as negative: the leader compares every item's claim with it, and would otherwise have held back answers and seals.
An operator with full buckets can slow others' demands about fourfold by filing its own. It is a rule of the second level.

A bucket of over 512 rows could not be answered at all. Nothing kept a lane with a large enough heap from getting there, so the log now stops at 350 million accounts, where the chance is 6 in 10^14.

## Opening the lane

The measurement found what the arithmetic had not. With the optimising compiler, the log took 50 s to start on three cores, and two watches with 6 GB each had not started after 110 s.
The journal's rows were applied a record at a time, and each new row copied its whole bucket: 90 million copies of 2 KB on average.

Now a batch is merged for each bucket first, and batches grow to an eighth of the map, so by arithmetic the map is copied about nine times and not 43. The buckets are also hashed on all cores.
Both changes were measured together, by opening the same files alone in a process with a 7.5 GB heap:

| | Processor time | Wall time, on three shared cores |
| --- | --- | --- |
| before, one run | 148 s | 171 s |
| after, two runs | 86 and 66 s | 89 and 62 s |

That is a halving, where the copies alone promised a fifth. In a starting watch about 45% of what is left is the collector, moving buckets that are about to be replaced. It is still too slow for a
whole lane to restart within a seal's deadline on few cores. Counting each bucket's rows in a first pass, or one flat table off the heap, would remove the copies. Neither was built.

The figures under load are in [sizing](sizes-before-objects.md#ninety-million-accounts). `scale proofs` did not end within the 90 s that it was given on those cores, so there are none for proofs.
