# The Java client said that nothing was done, of a decision that it had logged

**Found by** independent testing of the clients.

**How it showed.** A lane was down for over a second during a `decide` of releases. Some ended as `Retry` with `awaiting_ref`, though that very call had given them slots.

**Cause.** An answer was lost, and the next attempt got `awaiting_ref`. That retry is left to the caller, so it was taken for a final result. It thus passed by the rule that "nothing was done" never replaces an earlier doubt.

**Fix.** It goes through that rule like any retry, and then ends at once. After a lost answer the outcome is `Unknown`. Trying on until the limit was not taken: the caller may first have to pay a receipt from the same list.

**Test.** `SenderTest.aDecisionThatAwaitsItsRefEndsAtOnceAndIsUnknownIfAnAnswerWasLost`.

**Cost.** None.
