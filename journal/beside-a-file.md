# Beside a file

## The problem

Beside a file of 20,000 a second, cash-outs' added p99 was 216 to 512 ms, against a goal of 100, and the file got 16,800 to 18,400. Across sites the typical wait was 240 ms, against 90 without a file.
Only steps of over 100 ms were recorded, so nobody knew where the wait was. Each step now has a histogram.

## Where the wait is

[The trial](../experiments/beside-a-file/README.md) ran on 32 cores, with 40 million accounts, five replicas and six gateways. It offered 6,000 cash-outs and a file of 28,000 a second, for 24 s after a warm-up of 20.
The columns give three runs each, in turn. The second has ZGC for the log, the ledger and the gateways.

| Percent of rounds that took over | As it was | With ZGC |
| --- | --- | --- |
| 25 ms until ids and accounts were read | 0.6, 0.4, 0.4 | 0.1, 0.0, 0.0 |
| 50 ms until logged | 1.0, 1.1, 0.9 | 0.3, 0.1, 0.1 |
| 25 ms for a sync of the log | 0.1, 0.1, 0.1 | 0.0, 0.0, 0.0 |
| 50 ms for the ledger's commit | 0.1, 0.0, 0.1 | 0.2, 0.1, 0.5 |
| **50 ms for the witness** | **2.1,** 0.2, 0.2 | **2.4, 1.5, 1.9** |
| 25 ms from the door until claimed | 43, 36, 27 | 53, 41, 44 |
| 100 ms from the door until claimed | **2.7,** 0.6, 0.3 | **3.4, 1.2, 2.3** |
| **A watch's longest pause for garbage, ms** | **443,** 47, 40 | **441, 182, 387** |
| The file's room, rows | 512 to 1,453 | 512 to 1,394 |
| The file, a second | 20,800; 19,700; 20,100 | 19,300; 18,900; 17,700 |
| Added p50; p99, ms | 34, 32, 30; 169, 122, 164 | 37, 32, 33; 166, 129, 143 |

- **No stage of the log keeps a cash-out long behind the file.** Reads, syncs and commands are all short. The log's own pauses, of about 20 ms each second, are its tail.
- **The long tail is the watches' pauses.** Every grant waits for two watches, so either one's pause holds it, and a watch had G1 even on a machine of its own. The four runs with long pauses are the four with a tail.
- **The file was held by its room.** A round counted as late from about 20 ms, which was the typical wait, so the room lay at its least. 700 rows in 35 ms is 20,000 a second.
- **The typical wait is spread evenly,** at 3 to 6 ms for each hop whose sync takes under 1. The runs used about 20 of the 32 cores, starts included, so it is probably the wait for a processor.
- Even in runs without long pauses, the p99 was over 120 ms, though under 1% of rounds took 100 ms to be claimed. The rest lies before the door or after the claim, where the banks and the generator are. It was not traced.

## What changed

| Change | Why | Measured by itself |
| --- | --- | --- |
| A watch uses ZGC where its host has the memory | the table above | no |
| A round is late from twice the shortest wait plus 15 ms, and not 5 | The typical wait must not count as late. | no |
| Lateness must last 50 ms | One collection made several cuts. | only in a unit test |
| Only a granted claim is a reading | While the payment side was down, cash-outs left the door at once, seemed prompt, and gave the file all of its room. | in a unit test: 1,024 rows, where it had over 5,000 |
| The limit for a very late round counts the round trips that claims really make | It always allowed for four, so a near ledger let a file add 60 ms more. | only in a unit test |
| A very late round cuts two thirds if a cut has already failed | At a third each time, a file took 2 s to give way across sites. | in a unit test: under 1 s |

The second and third will cost cash-outs a few milliseconds while a file runs flat out.

## Across sites

These are means on 28 machines, before the changes above. At the target's load the leader's machine had 1.4 of 8 cores idle.

| ms | 6,000 cash-outs and the file | 20,000 and the file | Floor |
| --- | --- | --- | --- |
| Until ids and accounts are read | 5 | 28 | 0 |
| Until logged | 51 | 119 | 31 |
| The ledger's commit | 48 | 44 | 31 |
| The witness | 60 | 54 | 31 |
| Until claimed | 220 | 264 | 93 |

**The floor is three round trips, and not two,** since the second watch is in another site. With 6,000, about 60 ms lie in none of these steps: on the way to gateways and the ledger, of which some are far, and in a round's wait for its slowest row.

### A backlog before the door

At the target's load, cash-outs stood 9 to 12 s behind for two minutes, while the file kept 17,000 rows a second. Pushing back had bounded their wait inside to 264 ms, which the file's room took for nearly prompt.

| How the log could know | Verdict |
| --- | --- |
| The bytes in flight, against the limit for all connections | Not built. A connection that has run out of streams uses little of its share, and would hide the others. |
| **Most requests come when their own connection has used three quarters of its share** | Chosen. It works for any HTTP/2 caller that the window holds back. |
| **The caller says so** | Chosen too. The machines did not show whether the window or the streams were the limit, and the Java client knows in both cases. |

The file then gets one round at a time, and a third less room afterwards. In the simulator, across sites, with 5,000 cash-outs and a file of 4,000 a second, these are the 16 s from the start of an outage of 5 s:

| | Cash-outs paid a second | Half waited, s | The file, a second |
| --- | --- | --- | --- |
| Without | 3,349 | 4.9 | 3,281 |
| With | 4,775 | 3.0 | 1,063 |

A calm run of 3,000 and 2,500 was the same with and without. A backlog that only followers see, or one of an HTTP/1.1 caller, is still not seen.

## Rejected, and wrong guesses

- **ZGC for nodes that share a host.** It removed the log's pauses, took 10% more processor time in all, and left the p99 as it was.
- **Cold reads, or shared connections.** They were the first suspects. With 40 million accounts in the page cache they do not show. 200 million were not tried.
- **The file causes the 240 ms across sites.** In three earlier runs the typical wait was 0.22, 0.20 and 0.24 s, while the file got 4,500, 11,300 and 17,700 a second. So most of it is probably the hosts, or work that had moved to far gateways.
- **Four shared cores can show this.** An idle cluster used one of them, and every hop then waited for a processor.
