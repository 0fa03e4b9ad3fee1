# A gateway's own file, booked as one sum, was called unbacked

**Found by** independent testing with statements as real banks write them.

**How it showed.** The entry was `unbacked`, and each payment in the file was `missing`.

**Cause.** An entry with no details has no payment's reference.

**Fix.** `reconcile` asks the gateways which payments the named file held, and opens their decisions. If those that the bank did not reject add up to the entry, each is checked and remembered as a line of its own.
So a file that is booked again on another day is `repeated`, and a sum above the whole file is `altered`. Any other sum is the finding `batch`, and its statement covers no day until a camt.054 has listed its transfers.

The first fix had only `batch`, since the ledger forgets a payment's file when it settles. At a bank that sends no camt.054, every payment then stayed `awaited` for ever, and a wrong sum looked like a right one.
The gateways' records had the list all along. Looking for payments that would fit a sum was rejected as a guess.

A sum compares no account, so a file whose accounts were changed on its way passes. Nothing on such a statement can show that, and the note `whole_file` says so.

**Test.** `StatementMemoryTest.aGatewaysOwnFileMatchesItsSumOnceAndLessWhatTheBankRejected`, `aSumThatIsNotShownToBeItsFilesMatchesNothing` and `aFileBookedAsOneSumAccusesNobodyAndMatchesOnceItsDetailsAreRead`; `PayrollTest` on real processes.
