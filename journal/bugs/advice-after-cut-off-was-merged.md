# A second debit that was advised after a statement's hours passed for the first

**Found by** independent testing of `reconcile`. A camt.053 up to 23:00 had a debit, and a camt.054 had another at 23:20. That exited 0. When the bank gave the repeat back, `--record` recorded a return. A morning's camt.052 swallowed an afternoon's advice in the same way.

**Cause.** `Likeness` took an advice and a line of the same day for one booking, whatever hours the statement named.

**Fix.** An advice from outside those hours is a `possible_repeat`, unless it has the line's bank reference or time. The next statement then shows the second debit, or that there was none. Calling them two at once would be wrong, since an advice may give the time of its sending.

An advice with no time still passes for the line. Nothing in it shows otherwise, and doubting each would stop every day's writes at a bank whose statements end before midnight. Three rows of the test show that no return is recorded meanwhile, and that the next statement names the repeat.

**Cost.** A bank that writes an advice's time with no offset may cause a `possible_repeat` near the end of its day, until the next statement.

**Test.** `StoriesTest.anAdviceIsNotTakenForALineOfOtherHours`. Four rows failed without the fix.
