# A Dutch or Swedish word for a duplicate rejected a payment

**Found by** independent testing of the bank connectors, on real processes.

**How it showed.** `MS03` with "Dubbeling" or "Dubbelinbetalning" ended as `rejected`. The other way round, "Please double-check the IBAN" left a report's returns `paid`.

**Cause.** [The exception for Dublin](duplicate-in-other-words-is-rejected.md) also spared `DUBBELIN`.

**Fix.** It spares only `DUBLIN`. "Double" after "please" is no word for a duplicate, nor is "double-check" before the IBAN, the account or the like. The Norwegian "dobling" is one, unless "Wien" stands before it. Reading the first fix showed those two cases.

**Not chosen.** Sparing every "double check", which may be a bank's name for its check of duplicates.

**Cost.** A remark that names Döbling without Wien leaves its transfer to a person.

**Tests.** `ReasonsTest.aWordForADuplicateFreesNothing` and `norIsAdviceToCheckAgain`.
