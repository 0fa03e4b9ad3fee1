# A claw-back took 80.00 after its payment was cancelled

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** After an outage, 25 of 40 claw-backs also came before their payments. A `ref` could name another worker's payment, or nothing.

**Cause.** `ref` was only text.

**Fix.** A hold or claw-back goes to a gateway only once the decision that it names is executed. See [A hold or claw-back follows its ref](../following-a-ref.md).

**Test.** `FollowingRefsTest.whatFollowsMoneyThatIsNotThereIsCancelledOrRefused`, `aClawBackWaitsForItsPaymentAndNoAnswerGivesItsReceiptBeforeThen`, `anotherAccountsPaymentOrABarredIdIsNeverFollowed` and `aMissingOrCircularRefGoesToAPersonAndResumingDoesNotSendIt`.
