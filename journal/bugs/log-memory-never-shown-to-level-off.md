# The log's resident memory had not been shown to level off

**Found by** a review of the project's records: it had risen from 721 to 941 MiB in 19 minutes.

**What was run.** `bench --rate max --batch 100` for about ten minutes on a busy machine, against a log with `-Xmx2g`. One replica's resident memory, without mapped files:

| Minute | 0.75 | 3 | 4.5 | 6 | 7.5 | 9 |
| --- | --- | --- | --- | --- | --- | --- |
| MiB | 707 | 2,023 | 2,412 | 2,826 | 2,863 | 2,844 |

It stood still from the sixth minute, near the sum of its limits: the heap, and the id index's cache of 512 MiB and write buffers of 192 MiB.

**Fix.** None, since no fault showed. Three level minutes in one run would not show a slow leak.
