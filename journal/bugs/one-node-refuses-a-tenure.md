# One board node's word refused a lane's tenure, or confirmed it against another's

**Found by** reading the callers of the board after [a related fix](one-node-refuses-twice.md).

**How it showed.** With only one reply, a refusal counted, and the lane called itself ousted. With one confirmation and one refusal, the first to arrive counted.

**Cause.** `TenurePoll` took the commonest reply, however few gave it.

**Fix.** A verdict needs two nodes, or [four parties' signatures](../cloned-lane.md#proving-the-tenure), which one node can relay. At first a lone confirmation still counted, so a copy of a lane that heard only a liar issued.

`BoardSubmitter` was suspected of the same. It is sound: `BoardClient` passes a refusal on only from two nodes, which `LyingNodeTest` holds, and a watch's refusal never reaches it.

**Cost.** Below level 4, a lane that reaches only one board node gets no tenure.

**Test.** `TenuresTest.aCopyThatHearsOnlyALiarGetsNoTenure`, `oneNodeCanRelayTheSignaturesThatConfirmABid` and `aBoardThatSignsNoTenuresSettlesABidOnlyByTwoNodesThatAgree`.
