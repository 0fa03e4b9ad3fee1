# A replica took up a damaged TLS key, or another node's

**Found by** independent testing of the operator's tools.

**How it showed.** Two followers reloaded such files without a word. Their open connections went on working, so the lane lost its quorum only at the leader's next restart, and the bond with it.

**Cause.** `Credentials.read` checked only that the text parsed.

**Fix.** The key must sign for its certificate, and the certificate must be this node's, from its party's authority. A running node also refuses an expired one.

**What failed first.** The first check accepted any party's authority further down the chain. The test's fourth case showed it.

**Cost.** One signature at each reading.

**Test.** `ReloadingTest.aNodeTakesOnlyItsOwnCertificateWithTheKeyThatFitsIt`.
