# The page's search missed amounts and dates

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** `€12.50`, `¥500` and a date found nothing. `7.20` also found 297.20 and 17.20.

**Cause.** It looked only for pieces of text.

**Fix.** It reads whole amounts, with or without a currency sign, and dates.

**Test.** Both cases of `search.test.ts`.
