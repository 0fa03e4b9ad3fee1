# A party could block another's amendment by listing a node at its address

**Found by** a review of what the project's own journal and manual admit.

**How it showed.** Once a union had moved its watch to the newcomer's address, no party would propose or sign the replacement of a seat.

**Cause.** No two nodes may share an address, and a party lists its own nodes alone.

**Fix.** An address that rests only on a party's own list keeps no other party from it, and both nodes stay listed. A trust file then gives each a URL with its name, as in `https://log-1-a@host:7110`, and the client believes
only that node's certificate. A caller who gives a bare URL believes a log node there before a gateway, and a gateway before any other, since it may hold a token. At first this held only for a change of seats.

| Other rule | Fails because |
| --- | --- |
| The later or the weightier list wins | The operator and the payment side could then silence an honest watch by naming its address. Between two parties' own lists, the squatter need only come later. |
| Board nodes ask the address who it is | They need not reach a party's network, and a new lane is listed before it runs. |
| Addresses need only differ within a party | Any party could then list a node at a founding log node's address, where older engines would believe it. So an address that was agreed at the founding, or with a lane, shard or seat, stays its node's alone. |

**What remains.** A client of 0.2.1 believes either node at a shared address, so a squatter that is also on its network path could take its token. On loopback there is no TLS, so only a seat may share an address there.

**Test.** `AmendingTest.aNodeListedAtANewLanesAddressDoesNotBlockIt`, `aSquatterBlocksNoOtherPartysListButCannotMoveInOnAnAgreedAddress` and `aNodeListedAtTheNewcomersAddressBlocksNoReplacement`; `HttpClientTest.atASharedAddressOnlyTheNodeThatWasMeantIsBelieved`.
