# A table paid `payRun-7` again as `PAYRUN-7`

**Found by.** Independent testing of [the fix for twins](twins-in-one-table-are-both-paid.md).

**How it showed.** A paid table was saved in other letter case, and each row was a new payment.

**Cause.** The log knows ids by their hashes, so a table must guess the earlier spelling. An id with n letters has 2^n.

**Fix.** Before a table sends an id that no guess would find, it has the log keep its spelling (`KeptSpellings`). That is two bars in the id index, on names that no decision can have:
one for the worker's id in any case, and one for this case. A row with the first and not the second is refused. Bars already follow added lanes, repairs and restores, so no command or peer message is new.
The worker is part of the mark, since short random ids of two workers may differ only in case. For ids with no marks, one or two capitals inside the first long word are guessed too.
Independent testing also paid `wk01–7` beside `wk01-7`, so a dash counts as another spelling of a hyphen.

| Rejected (reasoned) | Why |
| --- | --- |
| Try every case | A random id of 18 letters has 262,144. |
| Search the index by worker | It is optional, forgets after 13 months, needs the scope `read`, and no payment may wait for it. |
| Refuse new ids in mixed case | Many engines make them. |
| Mark every decision | Each would wait for a second lane. |

An irregular id that was logged as JSON, or before 0.4.0, has no marks. [Its account's entries](json-id-paid-again-in-capitals.md) find most of those.

**Cost.** A new route, `POST /v1/payouts/spellings`, and one more request for each 2,000 rows. An irregular id takes three entries in the id index, and waits until a watch has copied its marks.
A word of six letters adds 6 to 18 guesses. None of this was timed. A spelling is kept even if its row is then refused. A log of 0.3.0 keeps none, and the table goes on without.

**Test.** `ResavedRowsTest.aTablesIdIsNotSentAgainInAnyOtherLetterCase` fails without the fix, and `KeptSpellingsTest` covers the log. On real processes, three such ids were run in four cases, and each was paid once.

What was left here ended when [irregular ids began to leave marks](../irregular-ids-leave-marks.md).
