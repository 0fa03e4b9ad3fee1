# Evidence saved after a conviction for withheld data verified as complete

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** The page showed the conviction. The file that it saved had none, and `statement` disagreed with the page too.

**Cause.** The file kept only convictions that name the account's tag, and the certificate from before the demand.

**Fix.** A saved statement holds every conviction, and the verifier decides which concern the account. See [Convictions](../one-certified-moment.md#convictions).

**Test.** `OneMomentTest.aLateSealOfTheAccountsWindowConcernsItAndCannotBeLeftOutOfTheFile`, and "withheld data can be demanded…" in `crooked.test.ts`.
