# A long table filled the heap

**Found by.** Independent testing of [the fix for twins](twins-in-one-table-are-both-paid.md), which caused it.

**How it showed.** `payout` ran out of memory at 26 million rows, before it had sent any.

**Cause.** The first pass kept two hashes for each row on the heap.

**Fix.** `IdNumbers` moves to a mapped temporary file beyond about 100,000 ids.

**Cost.** Up to 170 bytes of temporary disk for each row.

**Test.** `IdNumbersTest` fails without the fix.
