# The features off the payment path

**Problem.** Only the single payment had been tuned. A cold statement of 1,001 entries took 1.1 s, and
the other features had never been timed side by side. `scripts/time-features` now does that, and
[Figures of earlier builds](figures-of-earlier-builds.md#other-features) has its figures. Runs here alternate old and new on
four cores of a shared machine, which also ran the cluster.

## Statements

One thread followed the chain and read each entry's tiles, and the client asked for a page only after
checking the last. Every 32nd entry is an anchor, so the chain can be cut with no change to the files.

| Option | |
| --- | --- |
| **Eight threads read stretches of 64 entries** | It helps the web page and HTTP callers too. The request's own thread takes whatever no helper has, so a closing node cannot strand it. |
| The client fetches one page of 1,000 ahead | A million entries took 28 s in the library, and 55 s under a profiler in a 64 MB heap, a third of its CPU in the collector. |
| **Four pages of 256 at once** | As fast in the library, and 28 s in that heap with no profiler. |
| An index of every entry's place | Not built: 32 times the index writes on the payment path. |

On a preloaded log of 100 million leaves in 96 of a million windows, with the cluster restarted for each
run, at load 65 to 135:

| | Old | New |
| --- | --- | --- |
| 1,001 entries, cold, in the library, ms | 907, 540, 836 | 527, 423, 450 |
| the same, warm | 251, 82, 238 | 216, 196, 222 |
| cold, by the command, from a node just started | 2,752, 2,515, 3,120 | 1,747, 1,681, 1,663 |
| cold, by the command | 1,616, 2,117, 1,815 | 1,796, 1,614, 1,230 |
| 1,000,013 entries, in the library, s | 59, 51, 61 | 28, 30, 25 |

Other work was using the same four cores. Once it had stopped, the new command took 811 to 951 ms cold, in
five runs, and no less warm: what is left is its start, the wait for a block, and cold code.

## The other gaps, worst first

| Gap | Cause and cure | Old, s | New, s |
| --- | --- | --- | --- |
| `prove`, 559 receipts from 277 windows, over a link of 30 ms | One window after another. Now eight at once. | 9.3, 9.4, 9.1 | 1.8, 1.8, 1.7 |
| `verify`, 100,000 proofs | Four board signatures were checked for each line. Now only when the certificate changes. | 16.3, 16.3, 15.7 | 4.5, 4.7, 4.8 |
| `prove`, 100,000 receipts | A pattern that began with a group took 1.2 s of the printing thread. | 3.9, 4.1, 4.1 | 3.9, 3.8, 3.7 |

The link was a proxy on loopback that held each read for 15 ms. On plain loopback the first gap hardly showed.

## Left as it is

- `verify` uses one thread, and a quarter of that goes on writing each item's fields afresh to compare them.
- `decide --check` takes twice as long on CSV as on JSON lines. It reads the file twice, and reading
  amounts with patterns is over a quarter of its time.
- `reconcile` of one line takes 0.8 s. It unpacks RocksDB and has no head start. Its classes would
  lengthen every other client command's start, so it is not in their cache.

## A race that reading side by side brought

The promise check found one statement page in 3,312 with ordinals 1 to 59, then 65 to 72, under a count of 59. Each
stretch had a prover of its own, and each prover asked the archive afresh how many windows it had sealed. A watch that
was catching up sealed one in between. The clients ignore entries from after the count's window, so no verdict was
wrong, but the page broke its format. The stretches now stop at the request's last window.
