# A Dutch or Swedish word for a duplicate rejected a payment

**Found by** independent testing of the bank connectors, on real processes.

**How it showed.** `MS03` with "Dubbeling" or "Dubbelinbetalning" ended as `rejected`. The other way round, "Please double-check the IBAN" left a report's returns `paid`.

**Cause.** [The exception for Dublin](duplicate-in-other-words-is-rejected.md) also spared `DUBBELIN`.

**Fix.** It spares only `DUBLIN`. "Double" after "please" is no word for a duplicate.

**Not chosen.** Sparing every "double check", which may be a bank's name for its check of duplicates. The Norwegian "dobling" is still taken for Döbling.

**Cost.** None.

**Tests.** `ReasonsTest.aWordForADuplicateFreesNothing` and `norIsAdviceToCheckAgain`.
