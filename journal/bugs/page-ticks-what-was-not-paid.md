# The worker's page ticked a payment that was in doubt, cancelled or returned

**Found by** independent testing of the page in a browser.

| It showed as | Cause | Fix |
| --- | --- | --- |
| An answered demand put a green tick in place of the warning, and the summary counted it. | The demand drew into the receipt's whole place. | It has a place beside the outcome, and its answer is plain text. |
| A receipt kept its tick beside "This money came back". | A result was drawn once, and only age took it back. | Each result remembers its entry's outcome, and is taken back when that changes. |
| The public part of a payout that waits got "Do not rely on it". | Only receipts of three parts were read. | A public part is checked and looked up by itself. Its own length says where it ends in an email. |
| A saved statement of any age was green. | Age counted only for a fetched one. | It is out of date after five minutes, and says how far it goes. |
| `2027/1/9`, `09/01`, `01/2027`, `15,028円` and `1.065,53` found nothing. | Search had no such forms. | It has them. |
| A demand that reached no watch said only "Sending". A damaged link gave no next step. | | Each says what to do. |

The proposal was one state for each pasted item. Comparing each result with the statement's entry does the same, and keeps one place for an outcome.

**Tests.** `web/test/results.test.ts`. All seven failed in Chromium without the fix.

**Cost.** Saved evidence is amber once it is five minutes old.
