# Figures of earlier builds

The manual once gave these. [one-machine-at-0.5.0](one-machine-at-0.5.0.md) has the figures that were taken again.

## One machine, while the path was rebuilt

These are single runs. Those marked * are of earlier builds of this release.

| Trial | Load | Paid a second | Added p50, ms | Added p99, ms |
| --- | --- | --- | --- | --- |
| `singles` | 40,000 a second singly | 39,900 | 29 | 71 |
| | 70,000 | 69,800 | 39 | 126 |
| `mixed` | 1,000 cash-outs a second, alone | 1,000 | 8 | 18 |
| | the same, beside the lists | 1,000 | 17 | 38 |
| | lists of 500 flat out, alone | 102,600 | 81 | 170 |
| | the same, beside the cash-outs | 56,600 | 111 | 349 |
| `lanes` | 6,000 singly, real banks, 4 lanes and shards: the servers use 7.6 cores | 6,000 | 23 | 37 |
| | 1 lane and shard: 3.8 cores * | 6,000 | 15 | 52 |
| [three imitated sites](../experiments/three-sites) * | 6,000 singly, five replicas, 30 ms apart, with the watches near every site | 6,000 | 73 | 92 |
| | the same with real banks | 6,000 | 77 | 100 |
| `file` * | `tallyway payout FILE` | 64,000 | | |
| `overload` * | 300,000 a second singly for 10 s, on a cold cluster | 63,100 | 157 | 416 |
| | then 6,000 | 6,000 | 14 | 28 |
| | 300,000, once warm | 89,900 | 165 | 637 |
| | then 6,000 | 6,000 | 13 | 23 |

In the floods the generator dropped what it could not send in time, and the waits leave that out. The cold flood met 88 refusals as `overloaded`, and the warm one 7,639. No leader was lost.

## Separate machines

**These figures are of release 0.2.0 and of an interim build after it.** Neither has today's payment path, and neither waited for a watch to witness each grant,
which adds a sync and a round trip from the ledger's leader to its nearest pinned watch.

The goal is half of replicated PostgreSQL's p99 across three sites, at twice its throughput and on no more cores. **No build has met it.** The interim build's p99 is
two thirds of PostgreSQL's in the one run in which PostgreSQL kept up. It takes over twice the cores, and pays lists no faster.

```sh
tallyway bench --rate 6000 --warmup 35 --seconds 40 --bank-ms 1000,3000
```

Each replica and gateway has a virtual machine of its own: 8 cores for a log replica, a gateway or a [load generator](../sandbox/bench.md), and 4 for the
rest. The log and the ledger have five replicas each, and there are 3 gateways, 2 watches, 7 board nodes on 3 machines, and the sandbox bank. Every sync and signature check is on, and so is TLS. The network is
tunnelled, so a round trip within a site takes about 2 ms. The machines are shared, and **their speeds vary up to twofold from run to run.** The log starts empty.

A cell with three figures gives three runs of 20 to 40 s, each on a new cluster, and the systems
compared take turns on the same machines. No run of the interim build refused a payment or gave a wrong answer. Cores are those in use on the servers' machines, the kernel's work included,
without the bank and the generators. PostgreSQL commits two rows, one after the other, with no HTTP, proofs or bank. Its primary is beside its clients, and waits for two of four standbys.

### Three sites

The sites are 30 ms apart, and the load is 6,000 a second singly, with real banks.

| | Added p50, ms | Added p99, ms | Cores |
| --- | --- | --- | --- |
| Interim build | 52, 48, 55 | **72, 72, 73** | 15.8, 16.0, 16.6 |
| Release 0.2.0 | 52, 65, 82 | 213, 90, 682 | 15.9, 16.6, 16.7 |
| PostgreSQL, with 900 clients | 77, 1,905, 593 | 106, 2,256, 1,045 | 8.0, 6.2, 6.1 |

PostgreSQL is at its limit there, and commits 5,600 to 5,910 a second. About half of Tallyway's cores are counted in its own processes.
These builds saved a round trip at banks with fences. Today a payout waits for two, which adds about 30 ms to these figures.

### One site

| | Interim build | Release 0.2.0 | PostgreSQL, one run |
| --- | --- | --- | --- |
| 6,000 a second singly, real banks: added p50, ms | 24, 29, 19 | 97, 24, 60 | 52 |
| Added p99, ms | **80, 89, 32** | 489, 116, 278 | 333 |
| Cores | 15.6, 16.3, 14.6 | 14.8, 17.7, 15.6 | 6.5 |
| Of those, in Tallyway's processes | 8.0, 8.3, 7.6 | 8.0, 9.4, 8.3 | |
| 16,000 singly, real banks: added p99, ms | 237, 824, 99 | paid 5,000 a second; 782, 802 | |
| Most in lists of 100, instant banks, thousands a second | 62, 74, 82 | 73, 62, 83 | 70 |
| The same, with [no receipts](../docs/payouts.md) | 77, 73, 79 | | |

In two of the interim build's runs in lists, some payments waited 4 to 6 s. An idle cluster's processes use 2.1 to 2.7 cores.

The interim build's lane takes about 22,000 single payouts a second on these machines. Offered more, it keeps paying, but the excess waits for seconds in the senders' buffers before any is told `overloaded`.

### Payday

On payday, workers' own cash-outs share the cluster with a file. Here 1,000 a second run beside bulk lists of 500, with instant banks.
The goal of at most twice their p99 alone is missed.

| | Interim build | Release 0.2.0 |
| --- | --- | --- |
| Cash-outs' p99 alone, ms | 31, 61, 27 | 28, 59, 31 |
| Their p99 beside the file, ms | 165, 361, 74 | 390, 150, 109 |
| The file's rate then, thousands a second | 60, 51, 73 | 79, 73, 74 |

## Other features

```sh
tallyway up && scripts/time-features .tallyway
```

These are from builds up to release 0.1.0. The cluster and the caller share four cores of a busy 32-core machine, over loopback, with a warm page
cache. Times are the median and range of three runs. A command's time includes its start-up, and the
worst time through HTTP or Java is usually the first, on cold code.

| Feature | Interface | Small | ms | Large | s |
| --- | --- | --- | --- | --- | --- |
| proofs | HTTP | 1 | 5 (4 to 130) | 10,000 | 0.26 (0.21 to 0.51) |
| | Java | 1 | 12 (5 to 207) | 10,000 | 0.26 (0.19 to 0.45) |
| | `prove` | 1 | 243 (231 to 246) | 100,000 | 4.4 (4.0 to 4.5) |
| statement | HTTP, unchecked | 10 entries | 5 (4 to 9) | 50,000 | 0.64 (0.62 to 0.65) |
| | Java | 10 | 22 (15 to 53) | 50,000 | 0.70 (0.68 to 0.97) |
| | `statement --out` | 10 | 485 (476 to 609) | 50,000 | 2.9 (2.6 to 3.0) |
| demand, until answered | HTTP | 1 | 114 (64 to 129) | 1,000 | 0.69 (0.66 to 0.77) |
| | Java | 1 | 114 (114 to 133) | 1,000 | 1.3 (0.86 to 1.3) |
| | `demand` | 1 | 488 (486 to 578) | 1,000 | 2.1 (1.9 to 3.0) |
| receipts | `verify` | 1 | 198 (190 to 217) | 100,000 | 3.0 (3.0 to 3.1) |
| saved proofs | `verify` | 1 | 187 (177 to 221) | 100,000 | 4.8 (4.8 to 5.7) |
| saved statement | `verify` | 10 entries | 238 (224 to 239) | 50,000 | 2.2 (2.1 to 2.3) |
| a CSV file | `decide --check` | 1 row | 205 (201 to 227) | 1,000,000 | 5.5 (5.3 to 5.6) |
| an empty watch catches up | `scale restart` | | | 100,000 | 2.4 (2.4 to 2.6) |
| start-up, seven runs | `decide` | 1 line | 220 (205 to 233) | | |
| | `pay` | 1 line | 218 (199 to 237) | | |
| | `status` | 19 nodes | 276 (249 to 312) | | |
| | `passbook` | | 192 (186 to 210) | | |

The start-up rows time the installed command by itself, against an idle cluster. `./tallyway` adds about 40 ms,
and HTTPS about 100 ms, or 300 ms to `status`. `statement` and `demand` first wait up to 250 ms for
a new block. [The journal](other-features.md) has what was tried.

## Release 0.3.0 against 0.2.1, on one machine

Each is `scripts/path-figures` on 32 cores, with banks that have fences. The two took turns.

| | Before the log had one owner for each payout | Release 0.2.1 |
| --- | --- | --- |
| 6,000 a second singly: added p99, ms | 44, 30, 28 | 26, 29, 21 |
| The servers' cores then | 5.1, 5.3, 4.8 | 10.7, 10.3, 10.2 |
| Most in lists of 100, thousands a second | 101, 111, 112 | 87, 110, 118 |
| Processor time for each of those, less the board's, µs | 167, 152, 150 | 251, 179, 182 |

In one run each, with instant banks, a lane paid 40,000 a second singly at a p99 of 71 ms, and 70,000 at 126 ms. An idle cluster uses 1.2 cores.
PostgreSQL with two standbys, measured on another day, has a p99 of 5 ms at 6,000 a second, and commits over 200,000 a second in lists.

## At aec457d3, on separate machines

The sites were 30 ms apart, and held two, two and one of each group's five replicas.

### Three sites, against PostgreSQL

```sh
tallyway bench --rate 6000 --warmup 45 --seconds 30 --bank-ms 1000,3000 --timeout 20
```

The load is 6,000 a second singly, with real banks and a new log. Each log replica and each of three gateways has 8 cores, and each ledger replica and watch 4. The three systems took turns.

| | Paid a second | Added p50, ms | Added p99, ms | Servers' cores |
| --- | --- | --- | --- | --- |
| Before the log had one owner for each payout | 5,974; 5,976; 5,982 | 98; 85; 87 | 168; 125; 110 | 8.6; 8.9; 9.6 |
| Release 0.2.1 | 3,442; 2,606; 2,626 | 4,293; 19,448; 18,989 | 31,506; 31,146; 37,585 | 17.9; 13.6; 18.1 |
| PostgreSQL 15 | 5,499; 4,631; 4,513 | 9,628; 7,296; 13,795 | 12,961; 16,676; 17,653 | 5.0; 3.8; 4.3 |

The last two did not keep up, so their waits are those of a growing queue. PostgreSQL commits two rows in turn, with no HTTP, proofs or bank, and waits for two of four standbys.
It had 900 clients, and more may have helped it.

### More lanes

Each lane and its shard share three machines of 2 cores, and have a gateway on a fourth. All are in one site, and the load is lists of 500 to instant banks, for 30 s.

| Lanes and shards | Thousands a second |
| --- | --- |
| 1 | 28, 25, 25 |
| 8 | 134, 145, 140 |

That is 5.5 times. The runs with one lane came first, on the same machines. Each list waited for its slowest lane, so [the generator may have been the limit](lanes-from-the-start.md#eight-lanes).

## Long histories, before old accounts were made cheaper

One machine with 32 cores ran every node, with five replicas. Old history was only in two test stores, of which one was down and the other took 60 ms. A figure is one run unless it says otherwise, and no answer was wrong. [The journal](stalls-on-an-old-log.md) has the builds and the goals.

```sh
tallyway scale preload --dir DIR --replicas 5 --leaves 1000000000 --subjects 200000000
DEMANDS=50000 OVER=30 scripts/old-log-figures DIR sizes lists lane proofs replica flood
```

| Decisions; accounts | None | 10 million; 2 million | 100 million; 20 million | 1 billion; 200 million |
| --- | --- | --- | --- | --- |
| The preload | | 9 s | 65 s | 507 s |
| Objects, with no payout among the decisions | | 2.0 GB | 20 GB | 206 GB |
| A replica's state | | | 2.1 GB | 17 GB, of which the counts are 10 |
| A cold statement of 1,500 entries, at two nodes | | 1.6 and 1.4 s | 1.7 and 1.6 s | 2.3 and 2.0 s |
| A killed lane proves a new seal | 5.4 s | 3.3 s, with no load before | 6.4 s | 4.0 s |
| An empty replica serves | | 5 s | 20 s | 116 s |
| Processor time for a payment, in lists at 20,000 a second | 433 µs | | 448 µs | 842 to 906 µs, in three runs |

Payments waited this long on the largest log, and none was refused or left unfinished:

| Load | Runs | 99th percentile | Longest |
| --- | --- | --- | --- |
| 20,000 a second in lists, after 30 s of that load | 3 | 168 to 230 ms | 314 ms |
| 6,000 a second, beside 50,000 cold demands in 30 s | 2 | 117 and 174 ms | 342 ms |

Every demand was answered within 48 s, and no seal took over 3.2 s.

With 200 million accounts, a new process needs spare cores while its heap grows. A whole cluster on seven cores paid 5,400 to 7,300 a second in its first minute, and 19,600 later. Offered 10,000 in that minute, it kept some payments waiting for 40 s.

Lists that were sent flat out once waited 2.3 s, and the cause was not found.

### Bytes of a decision

Bold figures were measured, and the rest are arithmetic.

| Bytes a decision | Log's disk | Log's objects | Watch's disk | Watch's objects |
| --- | --- | --- | --- | --- |
| entries | | **199** | | **199** |
| where entries lie, and the windows' records | 2.6 | | 2.6 | |
| ids | **6** | **16** in lists, and 20 singly | | |
| a payout's bank and locked key | | **34** | | |
| outcomes and their feed, with the [spare copy](../log/README.md#the-journal-of-ids) | twice **1.5** | | | |
| the journal of ids | | | | **50 to 63** |

The ledger's 0.9 bytes a claim and the board's 420 bytes a window were measured on release 0.1.0. A new watch's 63,000 decisions a second are from a log of 5 million.
