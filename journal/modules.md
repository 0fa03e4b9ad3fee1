# Giving each module one job

## The problem

The layering was sound, but three modules held code that nobody would look for in them. `runtime` held the founding ceremony.
`client`, which an engine depends on, held the ledger's private protocol and classes that only servers run. `cli` held the rules for
reading spreadsheets and bank statements. One jar held everything, so a production node could load the crooked log.

Each choice below was made from the graph of which class uses which, and not by measurement. None changes behaviour.

## Where things went

| Code | Options | Chosen, and why |
| --- | --- | --- |
| The ceremony | Into `cli`; or its own module | `ceremony`. The local cluster and several tests found deployments without the command line. Its rehearsal stays with it, since `up` uses that too. |
| The ledger's calls | Into `ledger`; into `protocol`; or their own module | `ledger-api`. In `ledger`, gateways and watches would import another role, with its Raft. `protocol` ships to engines. |
| `SlotId`, `Run`, `Fate` | With the ledger's calls; or `protocol` | `protocol/payment`, because public replies name slots. |
| `DemandResponder`, `RecordFollower` | A module for whatever two roles share; or `archive` | `archive`. Their users are its users, and it already built the answers. A shared module would have been the next grab-bag. `archive` rose a row, above `client`. |
| Spreadsheets and statements | One module; or two | `csv` and `reconcile`, since `decide` reads tables and reconciles nothing. They threw the command line's failure, with an exit code. Now they throw their own, and a finding has a severity that `cli` maps to a code. |
| The gateway's scenario tests | A second pretend bank for tests; or share the real one | The sandbox's bank became `sandbox-bank`, below the roles. |

## The client's jars

Moving the ledger's calls was not enough. Through `runtime`, an engine still got the HTTP server, the peer transport and the stores.

- **Trimming the jar when a release is made** moves no source. But `mvn install` would give another jar than the release, and
  no compiler would notice the client starting to use a class that is trimmed.
- **New packages for the server's half** is the cleanest, but the two halves of `http` and `rpc` share package-private classes, which would all become public.
- **A second module with the same packages** was chosen: `runtime-server`. The price is that the two cannot be Java modules, which nothing here is.

Only one method of the client reached the server's half, the one that has a node follow amendments. The first attempt hid the node behind an
interface. That stopped working when the method began to add a route, and it moved to `board/follow`, where it should have gone at once.

The split also mended a wrong turn. The runtime's tests on real sockets need a founded deployment, so with the ceremony above the
runtime they had been put in a module of their own. All of them start a server, and they now sit in `runtime-server`.

Some small server-side types remain in `runtime`, because request formats and the event loops name them: the `Exchange` and `Rpc`
interfaces, `ListRequest` with its result stream, and the counter of anonymous connections. A node's configuration records remain too, for the ceremony. None opens a port.

## A node's class path

A plug-in interface for commands would have let `cli` compile without the sandbox, at the price of a look-up on every start and of moving
a dozen commands. Instead the build makes two jars, and the launcher gives `node` only the first. The commands `bench`, `drill`, `demo` and `scale` are still
in it, as option parsers whose code is absent. The class cache is made from the first jar alone, which Java accepts for any
class path that begins with it. The pretend bank and the local cluster stay in the first jar: the bank is a role that `node` runs, and neither cheats.

## Names

Over thirty classes had a metaphor for a name, or shared one. `Admission` meant four things, which are now `ClaimConditions`,
`DemandEligibility`, `RestartRollCall` and `ServerLimits`. `Courtesy` became `BidDelay`, `Patience` `ElectionBackoff`, `Errands` `BoardSubmitter`,
`Lookout` `BoardFollower`, and `Treadmill` `StubServer`. A name that is one of the manual's words, such as `Witness` or `Mark`, was kept.
No name that the first release's manual shows to programs changed.

## What checking turned up

- **A false age.** `age_ms` was believed to be true in every list, since only overdue claims are listed. That overlooked
  `doubts --at-bank`, which lists claims that a gateway still attends, and gave each an age of exactly 2,000. A test first showed 2,000 for a claim of 4.3 s.
- **MicroRaft's part is smaller than it sounds.** It runs elections and matches a follower's log. The engine counts majorities and rules on
  changes of members. Each behaviour that is relied on now has a test, and [the manual](../replication/README.md#what-microraft-does) has the table.
  Tests of behaviour alone would pass an upgrade that changed something nobody had thought to list, so one more test fails on any other version. The same goes for Vert.x.
- **In a test, MicroRaft swallows even the halt** that its swallowed failures cause. A node's process ends before that, so the test watches the log.
- **Three decoders were never fuzzed to their end.** A signed amendment holds the hash of one of its fields, which no mutation hits on. The fuzzer now starts from a sound one.

## Repeats that stay

- The words for a returned payment were listed twice in Java. A worker's pasted line now takes the list that reconciling uses, and adds looser stems.
  They cannot be one list: a loose match only asks a worker to look, but in reconciling it can record a return. For the same reason only
  the common reason codes count on a pasted line, where the whole set could match ordinary references.
- The tests of several modules each build a genesis. They differ in accounts, lanes and timing, and a shared builder would change the order in which seeded tests draw their keys.
