# A party can block another's amendment by listing a node at its address

**Found by** a review of what the project's own journal and manual admit.

**How it showed.** Once a union had moved its watch to the newcomer's address, no party would propose or sign the replacement of a seat.

**Cause.** No two nodes may share an address, and a party lists its own nodes alone.

**Fix, in part.** A change of seats ignores the addresses that other parties have published by themselves. So a liar cannot stave off its replacement.

**Still open** for lanes, shards and lists of nodes. The refusal now names the way round: any other port, or another host name for the same socket. A party's lists hold 1 MiB in all, so it cannot take
every one. No rule that takes the amendment as it stands is safe, since nothing on the board shows who really holds an address:

| Rule | Fails because |
| --- | --- |
| Both nodes stay listed | A client believes any node that is listed at the address it dialled, so a squatter on the network path could take an engine's token. Clients of 0.2.0 follow amendments and do the same, so having new ones name their node does not help. |
| The later or the weightier list wins | The operator and the payment side could then silence an honest watch by naming its address, and a statement could be complete without it. Between two parties' own lists, the squatter need only come later. |
| A lane or shard wins over a watch, which keeps its vouch key | The watch is then listed nowhere that answers for it, which silences it just the same. |
| Board nodes ask the address who it is | They need not reach a party's network, and a new lane is listed before it runs. |

So a refusal that costs a change of address is the safe answer.

**Test.** `AmendingTest.aNodeListedAtTheNewcomersAddressBlocksNoReplacement`. `aNodeListedAtANewLanesAddressDoesNotBlockIt` shows what is open. `aLaneWhoseAddressWasTakenIsAddedUnderAnotherNameForItsHost` shows the way round.
