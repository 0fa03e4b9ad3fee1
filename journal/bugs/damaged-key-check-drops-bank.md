# A damaged key check in a trust file made the log drop a bank's key

**Found by** independent testing of the fixes to reloading.

**How it showed.** Two characters were cut from one bank's `key_check`. Its payouts got `retry`, the feed answered 503, and `status` blamed the sound key file.

**Cause.** The fix of [retired-bank-stays-open-after-typo](retired-bank-stays-open-after-typo.md) caused it. That drops a key which does not fit the trust file, for the sake of keys that come ahead of their amendment, and nothing compared a reloaded file's banks with the old.

**Fix.** A reloaded trust file must have every bank that the node started with, under the same check.

**Cost.** None. A bank that was added since the node started is not compared.

**Test.** `ReloadingTest.aTrustFileWithADamagedKeyIsNotTakenUp`.
