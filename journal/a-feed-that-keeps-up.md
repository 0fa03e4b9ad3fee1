# A feed and an index that keep up

**Problem.** The target makes 55,000 events a second, and one cursor read 5,300 on busy cores. An engine that stores its outcomes from the feed fell ten minutes behind for each minute of a payday.
The index missed the same rate, and answered searches with 503.

## The feed

A log had 120,000 events in the order of their slots, and 133,000 that slow banks had scattered as a 1 s bank does at 30,000 a second. Each build read the same files through the leader, and gave the same bytes.
All 19 nodes and the reader shared four cores of a busy machine, and the history was packed. Each figure is a warm pass.

| Build | In order: a second; leader's µs | Scattered |
| --- | --- | --- |
| before | 29,000; 33 | 12,000; 81 |
| written once, opened by slots, 10,000 in a page | 53,000 to 58,000; 17 | 39,000 to 43,000; 23 to 25 |

| Cause | Change | Gain by itself, in the leader's µs an event |
| --- | --- | --- |
| The leader wrote JSON on a loop. The asking node parsed and checked every event, and wrote it again, on a loop that also forwards payouts. | A reader writes each event once. The asking node joins the bytes. | the loops' 13 to 15 became 2 |
| Each event read its own tile of entries, and decoded its whole batch of keys unless the event before was a neighbour. | A page opens its decisions in the order of their slots. | the readers' 14 became 11 in order, and 55 became 17 scattered, together with the next row |
| A page had 1,000. Scattered events then share almost nothing, and a round trip of 30 ms alone caps a reader at 33,000 a second. | 10,000, which `limit` lowers. | The readers took 263 with pages of 1,000 and 90 with 10,000, both without the optimising compiler. |
| One thread opened a page. | The readers share it, 2,500 events each. | none: it shortens the wait |
