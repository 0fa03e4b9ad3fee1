# A party can block another's amendment by listing a node at its address

**Found by** a review of what the project's own journal and manual admit.

**How it showed.** Once a union had moved its watch to the newcomer's address, no party would propose or sign the replacement of a seat.

**Cause.** No two nodes may share an address, and a party lists its own nodes alone.

**Fix, in part.** A change of seats ignores the addresses that other parties have published by themselves. So a liar cannot stave off its replacement.

**Still open** for lanes, shards and lists of nodes. Refusing clashes only within a party is unsafe: a client believes any node that is listed at the address it dialled, so a squatter on the network path could take an engine's
token. Believing only the later or the weightier node would let the operator silence a watch by taking its address. A fix needs every HTTP call to name its node.

**Test.** `AmendingTest.aNodeListedAtTheNewcomersAddressBlocksNoReplacement`. `aNodeListedAtANewLanesAddressDoesNotBlockIt` shows what is open.
