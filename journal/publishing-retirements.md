# Publishing retired certificates

## The problem

`rotate certificates --retire` changed one trust file. A stolen certificate went on working at every party that did not then run `init merge` and repack its nodes.

## Options

| Option | Why not |
| --- | --- |
| A field in a party's list of nodes, which is an amendment | The first amendment needs the operator's and the payment side's offline keys, and a party that joined later has no account. Nodes of 0.2.1 could not read the list. It would not be one command. |
| A new kind of block | The board's rules know no certificate authority, and the order of retirements does not matter. |
| **A statement under the party's authority, which board nodes keep and serve** | Chosen. |

A retirement proves itself, and of two the later wins. So it needs no agreement and no level. A liar can only leave one out, and each reader asks the seven in turn, one every 2 s. Board nodes read
each other in the same way, so one that was down catches up.

Nothing takes a retirement back, which needs two guards. One that is dated ahead of the reader's clock does not count. And the command first asks the party's own nodes which certificate they use,
since cutting off its own log [costs an operator the bond](bugs/node-takes-files-that-retire-it.md). I first asked by TLS, but nodes on loopback serve plain HTTP. It reads their metrics instead.

**What remains.** Commands read only their trust file, so `init merge` still matters where they run. An engine that follows the board with `TrustFeed` learns by itself.

**Test.** `SeparatePartiesTest`, and `AmendingTest.aPublishedRetirementCountsOnlyUnderItsPartysAuthorityAndOutlastsARestart`.
