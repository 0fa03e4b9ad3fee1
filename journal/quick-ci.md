# Making CI quick

CI took 65 minutes on 32 cores and left most of them idle. It started about 45 clusters one after another, and
built the product nine times, five of them inside tests. It also stopped at the first failure, so each fault
cost another hour to find. The aim was under 20 minutes with every seed, deadline and limit as it was.

All timings here were taken on a shared 32-core machine, most at a load average of 100 to 200. They compare
options; they are not the product's figures.

## Who deals out the tests

| Option | Judgement |
| --- | --- |
| JUnit's parallel mode | Not tried. Tests in one process share one range of ports and all cores, so the simulator's seeds would starve a cluster beside them. |
| Surefire's `forkCount` | Not tried. It cannot hold a fork to some cores or split the 16 drills, and leaves lint, the pages and the promise check in single file. |
| Six fixed shards | Not tried. Somebody must put each new class in one, and they fit only one size of machine. |
| JUnit's console launcher for each class | It would save Maven's start, but repeat the tests' Java options outside the pom. |
| A small scheduler that calls `./tallyway test` for each job | Chosen. A job with almost no work (`ManualTest`) takes 4 to 5 s, which is the price of having one way to run a test. |

Maven 3.8 finds a sibling module's classes only if the compile phase ran. So a job's profile skips the compiler
and does not unbind it, and no job writes to the classes that the others read.

## Cores and ports

Each cluster is held to four cores. That is the least at which nodes use their warm-up group, and it keeps a
busy test from making its neighbour miss a deadline. Nodes choose other Java options from 16 processors, so the
classes with limits in real time run last on 16, which keeps those options under test.

At first a run gave out the blocks of ports by itself. Two runs on one machine then chose the same block, and a
node of the demo could not listen. A job now claims its block by listening on the block's first port. Unlike a lock
file, that claim has exactly the scope of the ports, and ends with the process. The blocks begin at 16,000,
because older releases choose among 8,000 to 16,000 while they build.

## Three fixed sleeps

- `GrowingApartTest` slept 2 s for the engine to learn of a gateway. It now waits until that gateway has had a payment.
- `MixedBanksTest` slept 3 s and then looked once to see that a payment was not called a doubt. It now looks for
  as long as the payment is at its bank.
- `EarlySyncsTest` slept because the class read the real clock. The class is now handed one.

## The launcher's build

On an idle machine it took 73 s. Maven took 30 s of that: 17 s to compile, and 12 s to pack 33,000 files into one
jar, of which 13,600 are Stripe's. The rest was the training run and three class caches of 50 to 80 MB, written one after
another. They are now written side by side, and a build took 59 s on a busier machine. That change was not timed alone.
Tests could skip the caches, but they start many hundreds of processes, and should run what users run.

## What the release leaves out

`scale` is in a third jar that only a checkout's build has, and the command line lists it if its class is there.
A module of its own would have needed a second command line. The archive has no `journal/` or `experiments/`. Links
to them become plain pointers when the archive is built, since the project has no public address to link to.

## Cheats on every route

The crooked log put its cheats before the route `/v1/decisions`, so they never fired on `/v1/payouts`. Copying that
handler for the second route would have left out a third. The cheats now wrap the log's taking of decisions, which
every route feeds, and the real code carries a forged receipt to the gateway. The drills ask for no wait on
the cheated payout, so that a second receipt reaches a gateway before a watch has checked the first.

## A test that rested on luck

`SimulationTest` required that its 30 seeds reach 14 kinds of event. After changes to the product's timing, none of
them reached a person's ruling of `executed`, though no promise was broken. The event is rare: 150 seeds held 25 of them at
0.2.0 and 12 afterwards, from the same 20 rollbacks. Choosing other seeds would have lasted until the next change.
The test now runs the same 30, and then further batches in order until each event has happened, up to seed 300.
Every promise is checked on every seed that it runs.

## The simulator in idle time

With 150 jobs, CI is short of cores. So the simulator's jobs were given none of their own, and ran at the lowest priority beside the clusters. The one whole run took 24 min 28 s, against 20 min 27 s before.
Five new cluster jobs added 457 s of four cores, and the old ones took a tenth longer. The same commit was not run the old way, so no gain was shown.
**It was taken out again.** Where priorities have no effect, it takes the cores of clusters that have deadlines, and the first run on a slower host failed three tests.

## Three failures on a host half as fast

An idle cluster of 19 nodes uses 1.3 cores in its first minute, and 0.8 later. A profile of a board node, a ledger node and a log node showed no one cause: it is timers, heartbeats and blocks.
That cost does not shrink when the host is slow. So at half the speed, some 27 nodes leave little of four cores, and whatever else must be done takes far more than twice as long.

| Test | Cause | Mend |
| --- | --- | --- |
| `AbsentReplicaTest` left 1,617 payouts unfinished | Beside another cluster on its four cores, it left 1,783. The four replicas took about 15 s to start, 8 to 14 s for the roll call, and led 9 s after the operator was convicted of a missed seal. So the lane had stopped, as it must. With the cores to itself, the roll call and the election took 0.5 s. | Eight cores |
| `GrowthTest` ran out of its 15 minutes in `board audit` | The audit stops at the height that it read first, so a growing board cannot outrun it. Twelve audits of 450 blocks under load took 1.4 to 4.3 s. The test starts about 20 nodes one after another under load, and a start went from 4 s to 15 s once the cores were shared. It was not reproduced: on shared cores it passed in 448 s. | Eight cores |
| `ScaleTest` called 277 proofs malformed | The test store makes each window when it is asked for, and took longer than a node waits. The node answered `retry`, as the API says, and `scale proofs` read that as a proof. A store paused for 9 s gave the same fault. | The tool asks again, and counts how often. A slot that is not proved within a minute of the last is a fault. |

With eight processors' settings on four real cores, `GrowthTest` took 241 s. `AbsentReplicaTest` went on in time, and then showed a fault of its own: it read `bench`'s report with the parser for requests,
which refuses an object of over 128 fields. `counts_by_added_ms` has one for each length of wait, and a stall of 15 s can give about 170. It now uses a plain parser.

No test's limits, timing, workload or seed changed.

## Where the cores go

`AbsentReplicaTest` kept 86% of its four cores busy, so clusters cannot be packed closer. Starting a cluster costs about 70 processor seconds.

| Tried | Result |
| --- | --- |
| One core for each class of the simulator, for four | Kept. Three classes took 138, 138 and 187 core seconds, for 264, 336 and 260. |
| Small jobs overtake a cluster that waits for room | Kept. It saves 25 s when the recorded times are replayed, and was not timed in a real run. |
| The optimising compiler for `lint.java` | 739 processor seconds. The quick one took 333, in a run that could reuse some classes. |
| Two cores for `lint.java`, for four | Kept. That run used 1.4 of its four. |
| Later compiling, less inlining, or no huge pages in nodes | A start took 76, 75 and 84 processor seconds, against 69 and 76. |
| One core for a module's tests | Not tried. Some wait for real threads, and it could save 40 s at most. |

The replay gives about 23 minutes on 32 cores, so **the aim of 20 is missed.** What is left is to make a node's start cheaper, or to share more clusters among tests.

## The quick tests

Maven's `-T` holds a module back until the tests of those below it have ended, and the modules form nearly a chain. It would also let the simulator starve a cluster.
So `./tallyway test` gives its classes to CI's scheduler, where that can run and there are four cores, and otherwise runs Maven as before.

On two cores, that run once ran out of heap in `StallsTest`. One trial keeps 1.5 GB alive, mostly in large arrays, and all tests had 2 GB. The simulator's now have 3 GB.
A whole run with the changes above took 25 min 14 s.
