# `recover` advised an empty node in place of the replica with the newest log

**Found by** independent testing of the operator's tools.

**How it showed.** After a force, five calls of five named the running replica as absent.

**Cause.** The same: it read the answers of the present round only.

**Fix.** See [second-force-loses-confirmed-payments](second-force-loses-confirmed-payments.md).

**Cost.** None more.

**Test.** `OperatorTest.aSecondForceNamesAndExcusesNoNodeThatAnswers`.
