# The Python example called a returned payout refused

**Found by** independent testing of tables and statements.

**How it showed.** A second run exited with "refused or unanswered: None", where the Java example prints `returned`.

**Cause.** Its list of statuses lacked `returned`.

**Fix.** It prints the status, as the Java example does. The Go example pays nothing.

**Cost.** None.

**Test.** `examples/python/test_engine.py` fails without the fix.
