# The launcher, and how fast things start

All timings here were taken on a shared 32-core machine at a load average of 30 to 60, unless said
otherwise. They compare options; they are not the product's figures.

## One folder for each build

A JVM reads classes from its jar for as long as it runs, so rebuilding in place breaks a running
cluster at some later moment. The launcher hashes the content of every source file with the JDK's
release file, and builds a copy of the sources into `.build/HASH`. File times were not used: a
checkout or a rebase changes them without changing content, and a deletion changes none. With a
dozen source files the whole of `--version` took 80 ms; with the finished product the hashing was
lost in the noise. A build took 14 s, and 29 s once it included the training run.

A build folder has the layout of the release archive, and the same `bin/tallyway` runs both, so the
Java options are written once.

## One jar

Reasoned, not measured: BouncyCastle's jars are signed, and the JDK neither caches classes from a
signed jar nor loads one before checking it. Shading into one jar drops the signatures.

## The class cache

At first (see the last section), JDK 25's ahead-of-time cache was written by a training run that starts every role in one process.
Median of five interleaved runs, wall seconds and CPU seconds:

| Cache | `decide --help` | `passbook` | `status`, nodes down |
| --- | --- | --- | --- |
| none | 0.36, 0.66 | 0.73, 1.03 | 1.21, 1.93 |
| classes linked ahead (the JDK's default) | 0.34, 0.65 | 0.65, 1.03 | 0.84, 1.70 |
| not linked ahead (kept) | 0.29, 0.64 | 0.51, 0.79 | 0.77, 1.43 |

The default was the wrong guess. It loads all 8,622 cached classes at every start, most of them
another role's. Either way picocli's 200 classes come from the jar, probably because they are in
the Java 5 format; about 130 ms passes between its first class and the command's own work. The aim
of 300 ms was met for help, and missed for commands that do something. Replacing picocli, and
reading `trust.json` without data binding (70 ms), are the next steps.

The cache also cost far more than it saved, at first. It carries method profiles, the training run
used only the quick compiler, and replaying those profiles kept every trained method out of the
optimising one. A watch caught up at 60,000 leaves a second with the cache and 220,000 without. A
benchmark that fell seconds behind was first put down to a limit on requests in flight, a guess that
was never checked. `-XX:-AOTReplayTraining` kept the classes and dropped the profiles. The
figures for `up` below are from before that.

The cache holds addresses and is not expected to be reproducible, so a release leaves it out, and
`tallyway prepare` makes it after unpacking. Two builds of the archive in different folders had the
same SHA-256.

## The trimmed runtime broke signing

From the first release archive no board node could sign: `no such algorithm: Ed25519`. The Corretto
provider reads a property when it is built, and its shared instance had been built before the
property was set. The likely cause is the JDK searching all service providers for one that `jlink`
left out. Tallyway now builds an instance of its own. No test on the full JDK could see this, so the
test of separate parties runs from the archive.

## `up`

| Cluster | Time to pay | Memory (PSS) |
| --- | --- | --- |
| default, 19 nodes, load average 10 | 6.3 s | 3.5 GiB idle; 5.1 GiB after 20 s at 6,000 a second |
| the same, pinned to 2 cores that other work shared | 30 s | 3.2 GiB |
| 297 small gateways added | 61 s | 89 MiB each; 30 GiB in all |

The log starts, and is ready, before the board, which costs about 2 s: after a crash, board time
resumes with windows open. `down` stops the board first for the same reason.

A node is known to be running by a lock that it holds, not by its process id. An id may be reused,
may belong to a zombie, and is unknown to `up` when somebody restarted the node by hand.

The collectors in `jvm.options` (serial for watches and small gateways, G1 elsewhere) have not been
compared for tail latency. The board began on the serial one, to save 45 MB a node; under a flood of
2 million demands it then changed leader in both of two runs, and did not in one run with G1.

## The whole cluster on two cores

Nineteen JVMs were pinned to two cores, which other work also used (load average 60 to 90 on 32), and
given two runs of 200 payments a second for 15 s. One trial of each:

| Compilers | `up` | CPU in all | First run: p99, retries | Second run: p99, retries |
| --- | --- | --- | --- | --- |
| both | 42 s | 168 s, 47 of them in C2 | 6.9 s, 92 | 0.46 s, none |
| the first only | 29 s | 111 s | 2.4 s, 68 | 0.15 s, none |

The retries come from cold code on a starved machine, and every payment was then made once. The board
also held a second election within a second of its first. The tests use the first compiler only. So does a
local cluster on fewer than four cores: on a two-core virtual machine with both, the second took 40% of the
CPU and the start took minutes. Other nodes keep both, because only the second has the fast SHA-256 that any
lasting load needs.

## A classic archive, and a head start

The class log of one `decide` showed 709 of 4,660 classes made or parsed at run time. Most were lambdas,
which the ahead-of-time cache leaves out unless classes are linked ahead, and the training run had never
paid anything. The cache is now a classic shared archive from a class list, which holds lambdas, loads
lazily and carries no profiles. Training decides, pays, proves and verifies. That left 236 classes.

Parsing the command line, data binding, the socket library and the signature library each took 70 to
150 ms, one after another. The last three now start on threads of their own (`HeadStart`).

Median wall seconds of seven alternating runs, on an 8-core virtual machine that also ran the idle
cluster. The second trial added preparing the reader of `trust.json`, on a noisier machine.

| Command | Before, after | Second trial |
| --- | --- | --- |
| `decide --help` | 0.24, 0.23 | 0.25, 0.24 |
| `passbook` | 0.34, 0.31 | 0.37, 0.34 |
| `status` | 0.59, 0.35 | 0.83, 0.47 |
| `decide`, one line | 0.70, 0.45 | 0.75, 0.43 |
| `pay`, one line | 0.57, 0.46 | 0.56, 0.40 |
| `prove`, one line | 0.68, 0.41 | 0.73, 0.44 |
| `statement --out`, 1,000 entries | 1.01, 0.74 | 1.45, 0.96 |
| `verify`, 1,000 entries | 0.72, 0.57 | 1.01, 0.70 |

The aim of 0.3 s is still missed. picocli's classes are too old a format to archive, and it takes about
130 ms before any command can begin. A linked cache trained on `decide` alone used about as much CPU as
the archive, in three noisy runs, and would have been a second file.

## Under 0.3 s

A profile of one `decide` showed 1.4 s of CPU on four cores: the compilers 0.6, Corretto 0.2 (unpacking
9.6 MB, then self-tests), picocli 0.13, data binding 0.14. Closing started a thread for each of 24 unused
loops. Medians of 10 to 40 alternating runs, on four cores of a shared machine; compare within a row.

| Option | Without, with (ms) | |
| --- | --- | --- |
| picocli compiled from its source, in an archive for `decide` alone | 486, 439 | kept; about 15 ms of that is the launcher, left out of the second run |
| a linked cache of the client commands alone, with no profiles | 439, 384 | kept, as a second file |
| the same with profiles | 384, 409 | no |
| Corretto unpacked beforehand | 372, 363 | no: its self-tests remain |
| the first 100 signatures checked by BouncyCastle | 372, 323 | kept, for client commands only, so that no node loads Corretto in the middle of traffic |
| compile thresholds times 5 | 292, 260 | no: `verify` of 100,000 receipts went from 2.7 to 3.1 s |
| times 2.5 | 292, 266 | kept |
| the first compiler only, if the file is under 100 KB | 293, 260 | kept |
| the serial collector; no relocation of the cache; huge pages | 260, 269; 269, 268; 293, 287 | no |
| TLS started on threads of its own, over HTTPS | 351, 312 | no: it would have to guess the trust file before the command line is parsed |
| SHA-256 warmed while `statement` waits for a block | 955, 991 | no |

Reflection through the native accessor, two properties for picocli and Netty, and the fewer loops went in
together and were not timed apart. The earlier verdict against a linked cache was for one that held every
role. Training on loopback speaks no HTTPS, so it dials a peer port once to get TLS into the cache.

Seven alternating runs each, at load 6, in ms:

| Command | Before | After | `./tallyway` |
| --- | --- | --- | --- |
| `decide` | 431 (385 to 471) | 220 (205 to 233) | 263 (247 to 290) |
| `pay` | 423 (409 to 441) | 218 (199 to 237) | 255 (232 to 287) |
| `prove` | 473 (443 to 498) | 251 (239 to 283) | 298 (280 to 303) |
| `status` | 408 (378 to 470) | 276 (249 to 312) | 300 (275 to 350) |
| `passbook` | 327 (319 to 365) | 192 (186 to 210) | 233 (217 to 249) |
| `verify` | 432 (398 to 505) | 217 (201 to 229) | 259 (240 to 269) |
| `statement` | 737 (563 to 775) | 471 (439 to 529) | 497 (456 to 560) |

Ten minutes earlier, without the rule for small files and on a slower host, `decide` took 563 and 324 ms.
Over HTTPS, midway through this work and at load 29, `decide` went from 515 to 379 ms, `pay` from 483 to 341,
`prove` from 450 to 331 and `status`, which shakes hands with 19 nodes, from 666 to 573. So the aim is still
missed there, and for `statement`, which waits up to 250 ms for a new block.

## Installing on other machines

| Tried | Found |
| --- | --- |
| The README from a clone, with only JDK 17 and an empty home | The suggested conda-forge JDK has its own list of authorities, so behind a mirror with a private one every download failed. Maven now gets the system's list with that JDK. |
| `scripts/release` with that JDK | It cannot link a runtime, and said so only after the build. Copying it whole was not tried. The script now says so first. |
| The archive on a bare Debian 12, in a folder with spaces, with no network card | It worked, but Netty warned in every command that it had no hardware address. It now gets a fixed one. |
| The unit under systemd 252, in `systemd-nspawn` | The first unit scored 4.5 in `systemd-analyze security`. With a system call filter and more it scores 1.6, and that one was run. |

Under systemd, 19 nodes took 200 payments a second while the leaders of the log, the ledger and the board
were each stopped (0.6 s each) and a log replica was halted by a file size limit. It came back by itself. All 10,000
payments were right, and the slowest took 530 ms. All four native libraries loaded from the private `/tmp`.
The container allowed only 20,000 open files, so `LimitNOFILE` was not seen to take effect.
