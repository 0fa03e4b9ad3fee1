# A return that came straight after `paid` was not recorded

**Found by** independent testing, which saw it twice and left it as a lead.

**How it showed.** `POST /v1/returns` answered 200 with an outcome that was not `returned`, and the payment stayed `paid`.

**Cause.** A gateway tells of an execution before the ledger has it, and the ledger takes no return of a slot that is still held.

**Fix.** For a held slot, the gateway first asks the bank, and records the execution. If the bank does not confirm one, it waits a second for the other gateway's news.

**Cost.** A return of a payment that really is at its bank is answered a second later.

**Test.** `AdminOrdersTest.aReturnStraightAfterItsPaymentIsRecordedThoughNoLogRuns` fails without the fix.
