# A typo in one bank's file kept another, retired bank open

**Found by** independent testing of the operator's tools.

**How it showed.** With a bracket missing in one bank's `.accounts`, another bank was retired. New decisions for it were still issued and paid, and `status` found nothing wrong.

**Cause.** `KeyReloader` read all banks' files and the signing keys in one go, and changed nothing if any failed. A rotated signing key was held up in the same way.

**Fix.** `OperatorKeys` reads each file by itself. One that fails keeps what it last gave, and is named in `status`. The banks' standing follows the amendments regardless.

**Cost.** None.

**Test.** `ReloadingTest.oneDamagedKeyFileHoldsUpNoOther`.
