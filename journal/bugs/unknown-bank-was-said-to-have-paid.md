# A mirror's entry was called executed by the bank

**Found by** two testers, on real processes.

**How it showed.** With a trust file from before a mirror was added, the page and `verify` counted its entries as paid by a bank. `statement --reference` said so with any trust file, and exited 0.

**Cause.** A bank was real unless it was listed as a mirror, and each command asked for itself.

**Fix.** A bank is real only if it is listed and is no mirror. The commands get an outcome's words from `Banks` alone. What is still held says when it takes in such holds.

**Test.** `web/test/joint.test.ts`, and `BankLinesTest.whatNoBankHasConfirmedEarnsNoTick`.
