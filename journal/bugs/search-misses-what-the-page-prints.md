# The search did not find what the page had printed

**Found by** using the worker's page in Chromium at a phone's size.

**How it showed.** `1 234,56 EUR` in French, `2026年3月4日` in Japanese, and `March 2026` found nothing, with no hint.

**Cause.** The page printed in the device's language, and the search parsed a few forms of its own. It cut the French amount at its space.

**Fix.** The search also looks for the typed text in the amount and time as they are printed, which needs no rule for each language. The rest of a row counts only if nothing else is found: otherwise "hold" would add up the payments that are "Followed by 1 hold". A month with its year is a term, and an empty result has a hint.

**Cost.** A bare number is not looked for in printed times, where it would find hours and days.

**Test.** "whatever a row prints finds that row…" in `pages.test.ts`, in eight languages; `search.test.ts`.
