# On a local cluster, `key rotate` undid `rotate certificates --retire`

**Found by** independent testing of the fixes to the board and the ceremony.

**How it showed.** A retired certificate joined its lane again.

**Cause.** `--retire` wrote each party's trust file, but not the one above them, which later changes copy over the others.

**Fix.** It writes that one too.

**Cost.** None.

**Test.** `AmendingTest.aRehearsalsOwnTrustFileRetiresCertificatesToo`
