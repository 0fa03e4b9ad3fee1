# `--check` left out rows that were then paid

**Found by** independent testing of the clients.

**How it showed.** With only the trust file, a `ROUTING/NUMBER` account was an error, and missing from the totals. `payout` paid it.

**Cause.** With no form for the bank, `DryRun` held accounts to letters, digits and underscores.

**Fix.** Any token passes then. Letters and digits are still put in capitals, so an IBAN is still checked.

**Test.** `PipelineTest.aCheckWithNoFormPassesAnyTokenAndStillChecksAnIban`.

**Cost.** None.
