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

With 150 jobs, CI is short of cores. So the simulator's jobs now take none of their own, and run at the lowest priority beside the clusters. The one whole run since took 24 min 28 s, against 20 min 27 s before.
Five new cluster jobs added 457 s of four cores, and the old ones took a tenth longer, perhaps because of their new neighbours. The same commit was not run the old way, so **no gain is shown.**
