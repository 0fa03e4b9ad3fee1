# An address without a port fails every handshake (open)

**Found by** independent testing of the fixes to reloading.

**How it showed.** One ledger node's `https` address lost its port in the operator's trust file. After the next restarts, no payout left.

**Cause.** `Node` does not check an `https` address, and `NodeTrustManager` reads every node's in each handshake.

**Fix.** None yet. `Node` should refuse it.

**Cost.** None.

**Test.** `known-issues/url-without-port-fails-every-handshake.py`, which is expected to fail.
