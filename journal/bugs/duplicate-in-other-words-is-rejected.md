# A rejection as "Duplizierte Zahlung" counted as final

**Found by** independent testing of [the fix for Duplessis](payee-named-duplessis-hides-returns.md), on real processes. No release had it.

**How it showed.** A report rejected a transfer with `MS03` and those words. It read `rejected`, and its replacement went to the bank, which may have paid the original.

**Cause.** To spare names, that fix listed the endings of the words for a duplicate. Every ending that it missed erred on the unsafe side. It still took the surname Doppelhofer for one, and "already deceased" too.

**Fix.** `CopyWords` matches bare stems again, in codes and words alike. Names are spared because [the gateway now knows them](payee-named-like-a-duplicate.md). "Already" counts for nothing beside `MD07`, as beside a closed account.

**What that broke.** Further testing found that the new stems matched Dublin, so that one branch's name left a report's returns `paid`. `DUBL` and `DOBL` now except the endings of Dublin, Döbling, Dobler and Doblas (`ReasonsTest.norIsABranchsPlace`).

**Tests.** `ReasonsTest.aWordForADuplicateFreesNothing` and `aPayeeWhoIsAlreadyDeadIsNoDuplicate`, and `PayeesWordsTest`. `ReasonsTest.aNameIsNoWordForADuplicate` now tells the reader the name, as the file's records do.

**Cost.** A name such as Duplessis goes to a person if neither the file's records nor a field of the report has it.
