# A watch's pass lifted the limits on its connection

**Found by** independent testing of the transport.

**How it showed.** Another party's watch showed its pass, then left 60,000 answers to `/health` unread on each of four connections. Every log replica ran out of heap, and so did the board's nodes.

**Cause.** `Connection.recognise` treated a pass like a token, though any watch of any party has one.

**Fix.** Only a token lifts limits. A pass moves its connection to places that are shared by party and role, and pays from the nodes' share as before. The rest is in [public-callers-exhaust-log-heap](public-callers-exhaust-log-heap.md).

**Cost.** Gateways and watches now have a bound on their connections to one node: 3,072 at a heap of 768 MB.

**Test.** `PublicSharesTest.aPassLiftsNoLimitOnAnswersThatAreLeftUnread`; `ConnectionPlacesTest.aNodeWithAPassEndsItsOwnConnectionsAndNobodyElses`.
