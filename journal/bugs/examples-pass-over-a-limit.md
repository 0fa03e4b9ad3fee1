# The example engines reported success for a payout that waited for a person

**Found by** independent testing of the clients.

**How it showed.** Over a limit, the Python example printed `pending` and exited with 0. The Java one had the same mistake. The Go example pays nothing.

**Cause.** Neither read `needs_person`.

**Fix.** Both fail, and give the reason.

**Cost.** None.

**Tests.** `OutsideToolsTest.thePythonEnginePaysOnceHoweverOftenItRuns` and its Java twin, which now begin over a limit.
