# Nodes took up a certificate that was not valid yet

**Found by** independent testing of the fixes to reloading.

**How it showed.** Certificates were issued on a machine whose date was a month ahead. The nodes reloaded them, and the next planned restart cost the bond.

**Cause.** The fix of [node-takes-wrong-tls-key](node-takes-wrong-tls-key.md) looked only at the end of a certificate's life.

**Fix.** A running node checks both dates, keeps what it had, and names the file in `status`. A node that starts with such a file still takes it.

**Cost.** None.

**Test.** `ReloadingTest.aCertificateCountsOnlyBetweenItsDates`, which tests the rule and not the reloading.
