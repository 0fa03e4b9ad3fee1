# `status` found nothing wrong with expired certificates

**Found by** independent testing of the operator's tools.

**How it showed.** Open connections outlive their certificates, so payments went on and `status` exited 0. A replica that was then restarted never rejoined, and in one run of two the bond was lost.

**Cause.** The date reached only a gauge, so only a deployment with the alerts loaded heard of it.

**Fix.** A node reports its certificate as a concern from 30 days before it expires. A node still starts with an expired one: refusing would keep a watch from answering demands over loopback, and the concern names the cause.

**Cost.** None.

**Test.** `ReloadingTest.aNodeNamesItsCertificateFromAMonthBeforeItExpires`.
