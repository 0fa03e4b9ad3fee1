# One board node's word refused a lane's tenure, or confirmed it against another's

**Found by** reading the callers of the board after [a related fix](one-node-refuses-twice.md).

**How it showed.** With only one reply, a refusal counted, and the lane called itself ousted. With one confirmation and one refusal, the first to arrive counted.

**Cause.** `TenurePoll` took the commonest reply, however few gave it.

**Fix.** A verdict needs two nodes. A confirmation that is the only reply still counts, since a lane that reaches one node must be able to seal.

`BoardSubmitter` was suspected of the same. It is sound: `BoardClient` passes a refusal on only from two nodes, which `LyingNodeTest` holds, and a watch's refusal never reaches it.

**What remains.** A copy of a lane that hears no node but a liar believes its confirmation.

**Cost.** A lane that hears only two nodes, and they differ, asks again.

**Test.** `TenuresTest.oneNodeAloneNeitherRefusesABidNorConfirmsItAgainstAnother`.
For what remains, `TenuresTest.aCopyThatHearsOnlyALiarGetsNoTenure` is expected to fail.
