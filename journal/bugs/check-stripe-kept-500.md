# Twenty stored 500s used up a bank's rate limit

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** They drew 21 of the 25 requests a second, and most never reached the list for a person.

**Cause.** Gateways did not back off. A resend also attended its claim, which took the payment off the list for 2 s.

**Fix.** Each gateway backs off, from 1 s to a minute, and a resend no longer attends its claim. See [Whose fault a refusal is](../whose-fault.md#attempts-that-cannot-be-found).

**Test.** `WhoseFaultTest.aFailureThatIsKeptUnderItsKeyStaysInDoubtAndDrawsFewRequests`.
