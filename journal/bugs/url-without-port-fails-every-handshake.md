# An address without a port failed every handshake

**Found by** independent testing of the fixes to reloading.

**How it showed.** One ledger node's `https` address lost its port in the operator's trust file. After the next restarts, no payout left.

**Cause.** `Node` did not check an `https` address, and `NodeTrustManager` reads every node's in each handshake.

**Fix.** `Node` checks every address. A running node then ignores such a file, and one that starts names the fault.

**Cost.** A trust file with such an address no longer opens. Port 443 must be written out.

**Test.** `AmendingTest.aTrustFileWithAnAddressThatLacksItsPortIsRefused`
