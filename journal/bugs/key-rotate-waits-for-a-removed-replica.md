# `key rotate` told the operator to start a removed replica

**Found by** independent testing of the operator's tools, once.

**How it showed.** While the trust file listed a log node with no vote, the command refused every time, and said to copy the key there and run it. That repeated on real processes.

**Cause.** It asks every listed node, and had one piece of advice.

**Fix.** It names the nodes with no vote, and says to drop a removed one from the trust file.

**Not taken.** Passing over them. Nothing tells a removed node from one that is packed and about to be added, and a lane that moves to replicas without the key cannot seal.

**Test.** `KeyCommandTest`, of the advice alone.
