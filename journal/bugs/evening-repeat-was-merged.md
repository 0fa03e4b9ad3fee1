# A return was recorded though a later debit was advised

**Found by** independent testing of `reconcile`. A debit at 09:00 came back at 12:00, and a camt.054 advised a second at 19:00. The camt.053 named no cut-off, so the advice passed for the morning's debit. The payment read `returned`, and the worker had the money.

**Cause.** `Verdict` looked only at each booking's first line.

**Fix.** An advised debit that lacks its listed line's bank reference stops a return, unless it is earlier than the credit, until the balances run on past its day.
Calling it a `possible_repeat` was proposed. Every clean day at a bank that names its advices anew would then exit 3.

**Cost.** At such a bank, a return on the day of its debit is recorded one statement later.

**Test.** `StoriesTest.noReturnIsRecordedThatALaterDebitMayHaveUndone`. Three rows failed without this fix.
