# A hold that was at a slow bank was answered `not_sent`

**Found by** review, and then forced in a test.

**How it showed.** A hold or claw-back had waited for its window's audit, and gone to a gateway. If the caller's wait ended before the bank answered, the answer was `not_sent`, which means that no gateway has claimed it.

**Cause.** `AuditWait` marked it as unsent while it waited, and left that mark when it sent it.

**Fix.** From then on it reads `at_bank`, as a cash-out does, until a gateway says otherwise.

**Test.** `PlainPathTest.aHoldThatHasLeftForAGatewayIsNoLongerCalledUnsent`.
