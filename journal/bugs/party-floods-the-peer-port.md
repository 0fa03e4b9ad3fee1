# One board party's offers kept the log's seals off the board

**Found by** a review of what the project's own journal and manual admit.

**How it showed.** On the board's rig, 400 offers to each node, for a height that never comes, had every node turn a seal away. A party that kept that up would cost an honest operator the bond.

**Cause.** What other board nodes relayed shared one queue and one name with the log's own calls, and could not be broken off. Nothing bounded the signatures that a party could have checked on a node's loop.

**Fix.** Relayed offers have a queue apart from the log's, in which each party has its share and the heaviest makes way. A party gets 400 stances, proposals and votes a second, of each kind. The excess is dropped, and all three are repeated anyway.

**What remains.** A party can still fill the link, and every byte is decrypted on the node's loop.

**Cost.** None in ordinary use.

**Test.** `FloodingPartyTest`. The flood was not run on real processes.
