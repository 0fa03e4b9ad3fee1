# Taking a flood of demands on 20 writes a second

**Problem.** 200,000 demands filed at once must be answered in 300 s, and 2 million must slash nobody
and starve nobody. A demand from a full batch is about 480 bytes and its answer up to 770, so both
directions together need most of the 6,000 writes in 300 s.

## Choices

**Sharing headers and paths by DEFLATE.** The alternative was a block format with a table of batch
headers and multi-leaf proofs. That ties the packer to each item's format, and one bad item spoils a
merged proof. One DEFLATE stream a block finds the same repeats in any kind of item, and items stay
separate values that are judged one at a time. Only the second was built. It helps neighbours most:
12,000 victims of one window fit in 48 blocks, which is the limit of 256 items a block; unshared, they
would take about 90 by arithmetic. Shuffled demands share little. Inflation is capped at 256 KiB, so the
64 KiB limit is on the bytes that are replicated and stored.

**One answer for each demand, with nothing extra.** Anyone may answer. If an answer could hold more leaves
than were asked for, a crowd could fill the answer share with padded but valid answers, and the log's
deadline would pass. Found by reasoning; the rule and its test came together.

**The bucket returns what was not needed.** It refills 28 KiB a block and an inclusion demand claims 806
bytes, which alone admits 711 a second: 253 s for 200,000 after the first burst, however small the real
answers are. So a block that answers more than 64 KiB of claims gives the excess back. Every answer block
still lowers (claims outstanding + bucket) by a block's worth, so the backlog stays within the bucket's size.
Refunding per item, by its own length, was rejected: it ignores the space wasted at the end of a block.

**Part loads of answers wait up to 10 blocks while demands wait.** By arithmetic, prompt answers would
take two turns in three with half-empty blocks, leaving demands 5.8 writes a second and over 300 s. Not
measured without the rule.

**Seals may take four turns together.** The first scheduler let nobody save up turns, and charged windows
even for writes that nobody else wanted. The flood test, which requires a seal within three blocks,
failed. Saving up alone did not fix it; forgiving uncontested writes as well did.

## Measurements

Simulated time, production rules and bundler, shuffled demands on one full window, two window writes a second:

| | Board time |
| --- | --- |
| 200,000 demands answered | 199 s |
| 12,000 victims convicted | 2.4 s |

Real processes over the JSON API, on one 32-core machine shared with other work (load average 35 to 60):

| Run | Result |
| --- | --- |
| 200,000 inclusion demands on receipts issued within 4 s, repeated every 15 s; the leader and two more board nodes killed at 71 s | all seen answered at 202 s; no conviction; reservation to seal 2.5 to 3.2 s (the log holds three one-second windows open) |
| 2 million distinct entry demands sent once, in 39 to 47 s (three runs) | 156,000 to 295,000 queued and the rest told to retry; no conviction; one worker's demand through a watch answered in 0.5 to 1.2 s |

The 2 million runs were not followed to the deadline; the endless flood is covered in simulated time only.

With the serial collector the board changed leader in both 2 million runs, which empties the waiting room.
With G1 it did not in its one run, for about 45 MB more in each node. Long collections against a 300 ms
election timeout are the likely cause, but pauses were not measured.

A node that was 2,600 full blocks behind took 28 s to catch up, because it checks every signature again.
An emptied node copied a peer's state and served after 6 s.

## Requests that swell

Reading the code for ways to exhaust the heap found two. Ten thousand repeats of a 100-byte range demand
would each fetch a 38 KB answer, so a reply now stops at 16 MiB of records and tells the rest to retry. A list
of ten thousand one-character items is 20 KB but megabytes once read, so requests in hand are now weighed
by what they can become.
