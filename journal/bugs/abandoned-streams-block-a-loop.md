# Hanging up on 18,000 HTTP/2 streams blocked a loop for 13 s

**Found by** flooding every route. See [No caller can cost the bond](../admission.md).

**How it showed.** The other callers on one of a log node's front loops waited.

**Cause.** The server visits every stream of a connection for each write that fails, and a connection could have 65,536.

**Fix.** A connection has 4,096 at most, which by the square is a twentieth of that work. The Java client opens more connections while all of its own are out of streams, but not when a server merely stops reading. The stall was not timed again.

**Cost.** Release 0.2.1's client keeps at most 16,384 requests waiting at one node from each of its loops.

**Test.** `Http2Test.aConnectionHoldsFewEnoughRequestsThatHangingUpOnThemIsCheap` and `aClientOpensAsManyConnectionsAsItsWaitingRequestsFill`.
