# One signature for each batch, or one for each receipt

**Problem.** A batch's signature is made and checked once, but each of its receipts carries a path to
the batch's root, into every demand. Signing each receipt drops the path and costs CPU. The rival is a
three-line patch, [experiments/signature-per-receipt](../experiments/signature-per-receipt), which signs
on the threads that make receipts.

**Verdict: batches stay.** With single payments nothing tells the two apart. In bulk the rival nearly
doubles the gateways' CPU. It halves the worst demand, which the board does not need.

## Sizes, from the real encoders

| Batch | 1, as in the rival | 2 | 4 | 16 | 100 | 256 |
| --- | --- | --- | --- | --- | --- | --- |
| An inclusion demand, bytes | **225** | 257 | 289 | 353 | 445 | 482 |
| Evidence in the ledger for each claim, if the batch is paid together | 223 | 153 | 118 | 92 | 85 | **84** |

Demands are admitted by the size of their worst *answer*, 806 bytes, which is the same either way
([board-flood.md](board-flood.md)). So smaller demands should not clear a flood much sooner. That is
reasoned; no flood was run.

## CPU for each payment

At commit `dd97af4`. The whole cluster and `bench` shared one 8-core virtual machine, which was
saturated from 6,000 a second on. Three machines each ran both sides, in either order. Microseconds,
summed over three processes, idle work included:

| Load | | For each batch | For each receipt |
| --- | --- | --- | --- |
| 200 a second, singly | logs | 5,455, 4,985, 4,620 | 5,365, 5,700, 5,120 |
| | gateways | 1,940, 2,030, 1,875 | 1,955, 2,045, 1,860 |
| 6,000 a second, singly | logs | 238, 282, 246 | 238, 271, 250 |
| | gateways | 282, 327, 272 | 295, 324, 285 |
| 20,000 a second offered, 100 a request | logs | 113, 112, 113 | 118, 118, 130 |
| | gateways | **62, 60, 71** | 100, 97, 112 |
| flat out, 100 a request | logs | 104, 102, 113 | 125, 101, 117 |
| | gateways | **59, 56, 61** | 115, 102, 116 |
| | payments a second | 21,900, 21,800, 19,700 | 17,600, 20,800, 18,000 |

From those differences, signing costs about 10 µs and checking about 45. At 300,000 a second the checks alone
would take 13 cores. Single payments hide this: their batches are small, and are dealt over several
gateways, so most receipts bring a new signature anyway.

## Waits

On four such machines, three rounds each, alternately, in ms. The hosts were shared and the network is
a tunnel, so these are slow and noisy. No payment was wrong or unfinished.

| | For each batch | For each receipt |
| --- | --- | --- |
| p50 at 200 a second | 15.7, 17.4, 16.6 | 15.7, 12.8, 18.9 |
| p50 at 6,000 a second | 29, 23, 35 | 36, 21, 30 |
| p99 at 6,000 a second | 135, 111, 80 | 331, 177, 116 |
| p50 of bursts of 1,000 beside that load | **100, 110, 114** | 160, 129, 154 |
| p99 of the single payments beside them | 943, 1,055, 1,866 | 1,751, 349, 1,152 |
| worst wait with the log's leader killed | 1,359, 1,110, 1,338 | 1,653, 989, 1,635 |
| most a second, singly | 10,500, 9,800, 9,200 | 9,000, 10,600, 9,500 |
| most a second, 100 a request | 38,600, 39,400, 39,200 | 40,000, 38,600, 43,900 |

The last row was expected to show the gap, and does not: every design tried on those machines stopped
near 39,000, so something else limited it, probably the one machine that held the generator and the bank.
That is why CPU was measured instead. At 6,000 a second, 485, 42 and 1 payments of the rival were turned
away once with `bank_down`, and 12, 0 and 0 of the product.
