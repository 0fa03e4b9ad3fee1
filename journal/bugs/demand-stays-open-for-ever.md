# One board node kept `demand` waiting for ever

**Found by** independent testing of the board.

**How it showed.** The node repeated its first true `open`, old certificate and all. The command never asked another.

**Cause.** `Open` is proven, so it counted as progress. But it stays provable after the demand has ended.

**Fix.** `Open` no longer keeps a node.

**Cost.** A client that follows a demand asks the nodes in turn.

**Test.** `LyingNodeTest.aNodeThatRepeatsATrueOpenIsLeft`.
