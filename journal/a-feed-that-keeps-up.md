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
| A caller that asks, stores and asks again left the leader idle meanwhile. | After a full page, the leader reads the next at once, and keeps it for 5 s. | none. A caller that parses each page and takes 5 µs to store an event went from 43,000 to 46,000 a second, to 51,000 to 59,000, in three passes each. |

The fourth row was not timed apart, and the first table has neither of the last two.

**The floor** is to open each decision and write it: three hashes, an HMAC, a new AES key, the parsing and 430 bytes of JSON. That is about half of the readers' profile, or 6 µs on those cores.
Another 37% reads packed blocks and checks their hashes, and 10% finds the batches' keys. The rest of the leader's time is sockets and collection.

**The wrong guess** was that reading a tile for each event was most of the cost. In order it was little, and the loops took as much as the readers. The first figures were also three times too high, since a cluster on four cores runs without the optimising compiler, and so without the processor's instructions for hashes.

| Not built | Why |
| --- | --- |
| Followers serve the feed | It would spare the leader a core and 190 Mbit/s. But a follower must first prove that it is current and that its events last, which takes about four round trips between sites for each page. |
| A cache of opened decisions | The 3 s over which banks answer hold 165,000 decisions in the clear, whether or not anyone reads the feed. |
| A cursor of its own form for `lane=` | With one form, a reader of all lanes can be split into several, and a cursor that is used with the wrong lane repeats events and skips none. |

## The index

A lane's one thread fetched a page of 8,192 decisions and then indexed it. At 55,000 a second that leaves 149 ms for both, and between sites a page's round trips alone can take 240.
While it is behind, the index now fetches the next page, and works out its search terms, as it writes this one. The lanes share 32,768 decisions in a page. The two were measured only together.

## Beside a payday

`scripts/feed-figures --seconds 16` ran on 32 quiet cores, three times for each build in turn. It pays 55,000 a second to banks that take 1 s, while one Python reader follows the feed and a search comes twice a second.
The reader starts about 200,000 events behind. The second build lacks the reading ahead, which came of these figures.

| | Before, 4a0c3341 | After, 5ab8fbfe |
| --- | --- | --- |
| Paid a second | 53,700 to 54,300 | 54,100 to 54,300 |
| Events read by 8 s after the load, of at most 1.1 million | 397,000; 435,000; 479,000 | 1,054,000; 950,000; 1,000,000 |
| The worst age of an event, s | 15.4; 14.6; 14.4 | 4.5; 5.8; 5.3 |
| A reader that is behind, once the load has ended, events a second | 29,300; 23,800; 27,100 | 73,800; 66,400; 64,800 |
| Searches refused | 3; 3; 3 | none |
| The worst lag of the others, s | 4.6; 4.6; 4.5 | 1.8; 2.6; 1.9 |

So the index kept up, and **the feed's reader did not quite:** beside the load it fell about 5 s behind. Reading ahead gained a quarter on busy cores, and has not been timed at this rate.

Much of that reader's time is its own. On four busy cores, with 100,000 scattered events, it took 7 to 8 µs to parse each, 1 to receive it, and waited 4 to 8 for the log. At 55,000 a second it has 18 in all.

Nor was the index timed between sites, beside an export, or at 100 million payouts, where [its merges take another 15 to 20 µs a payout](records-index.md#at-100-million) on other threads.
