# A wrong key rejected a whole payday for good

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** So did a pain.002 that blocked the payer's account.

**Cause.** The adapters took "this request moved no money" for "this payment can never be made".

**Fix.** One rule sorts every bank's codes. A fault of the payer pauses the bank, and rejects nothing. See [Whose fault a refusal is](../whose-fault.md).

**Test.** `WhoseFaultTest.aFaultOfThePayerRejectsNothingIsNamedAndIsPaidOnceMended` and `FileExchangeTest.aFundingAccountThatCannotPayRejectsNothingForGoodAndPausesTheBank`.
