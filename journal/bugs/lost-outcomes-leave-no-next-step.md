# A connection lost while outcomes loaded left no next step

**Found by** using the worker's page in Chromium at a phone's size.

**How it showed.** The totals said "Not known", and the page had no button.

**Cause.** **Check again** was offered for a list that might not be whole, and this one was.

**Fix.** It is offered for any outcome that is not known, too.

**Test.** "a connection that is lost while outcomes load…" in `pages.test.ts`.
