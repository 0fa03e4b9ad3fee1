# An id that had changed in two ways was paid again

**Found by** independent testing of payout tables.

**How it showed.** `wk01-17` was paid, and a table with `Wk01–17` paid it again. An editor's autocorrection makes both changes at once. A leading `#` with another letter case did the same.

**Cause.** `IdTwins` undid each kind of change alone, always starting from the table's id.

**Fix.** It first takes off dashes and leading marks, and then tries each result in the other cases, with and without `#`. Twins within one table are compared from the same forms.

**Cost.** An id of one word takes two more look-ups, and one of three words up to 26 more. That was not timed.

**Test.** Ten new rows of `ResavedRowsTest` fail without the fix.
