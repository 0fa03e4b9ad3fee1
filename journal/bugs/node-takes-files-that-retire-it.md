# A running node took up files that retired its own certificate, and the bond was lost

**Found by** independent testing of the fixes to the board and the ceremony.

**How it showed.** Log nodes that got the trust file of `--retire` before their new `tls.pem` cut each other off. Log nodes that got their former `tls.pem` back took it, and could not dial the board once its nodes restarted. Either way an honest operator was convicted.

**Cause.** [The fix for stolen certificates](stolen-certificate-works-until-it-expires.md) checked a node's own certificate only as it started. I had reasoned that a pack brings both files, and that packs go out one at a time, so that a majority always agrees. That left out a copy that fails, and one trust file that goes to every node.

**Fix.** A running node refuses a trust file that retires the certificate in use, and a certificate that the trust file in use retires. It tries both again each second, so they may arrive in either order.

**Cost.** None.

**Test.** `RetiredPeersTest.aNodeTakesNeitherFileWhileTheOtherWouldCutItOff`
