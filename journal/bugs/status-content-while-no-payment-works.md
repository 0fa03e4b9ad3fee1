# `status` found nothing wrong while an unlisted replica led the ledger

**Found by** independent testing of the operator's tools.

**How it showed.** Every payment got `ledger_unreachable` for 20 s, and `status` exited 0.

**Cause.** It asked only listed nodes, and they were all ready.

**Fix.** It names the voters that the trust file leaves out, and says when no listed node leads ([down-host-skips-the-seal](down-host-skips-the-seal.md)). Such a leader now also [hands over](ledger-never-ready-under-unlisted-leader.md).

**Cost.** `status` exits 1 while its trust file leaves a voter out.

**Test.** `AdviceTest.aLeaderThatTheTrustFileLeavesOutIsReported`.
