# Nodes took up a certificate that was not valid yet

**Found by** independent testing of the fixes to reloading.

**How it showed.** Certificates were issued on a machine whose date was a month ahead. The nodes reloaded them, and the next planned restart cost the bond.

**Cause.** The fix of [node-takes-wrong-tls-key](node-takes-wrong-tls-key.md) looked only at the end of a certificate's life.

**Fix.** A running node checks both dates, keeps what it had, and names the file in `status`. `init pack` refuses such a file. So does a node that starts, which stops a rolling restart at its first node: packing alone would pass it on the machine whose date is wrong. Certificates are backdated by a week, so a node that refuses by its own wrong clock would have refused its peers too.

**Cost.** None.

**Test.** `ReloadingTest.aCertificateCountsOnlyBetweenItsDates` and `aCertificateFromNextMonthIsNeitherPackedNorStartedWith`.
