# The page was red for a genuine email, and green with nothing known

**Found by** a tester, in Chromium on a real cluster. The last row was known from reading.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An email about a recorded hold or a cancelled payment was red. | Any reference was taken for a bank line. | It is red only once the worker enters what the bank booked. |
| "YEN" for a right JPY line was red. | Any three letters were compared. | What is no currency's code is refused, by `statement` too. |
| With the ledger down, the verdict was green over totals of "Not known". | The verdict looked only at the list. | It is amber. |
| A year's table summed to no hold, while the page showed 1,000.00. | The column was that year's change. | A last row has the other decisions' part. |
| A receipt with a changed private part got a tick. | That part was dropped like a word after a full stop. | It is amber if it has 40 letters in a row, which no word has. |

**Test.** `web/test/pages.test.ts`, `holds.test.ts` and `results.test.ts`. Two tests had asserted the red and the green.
