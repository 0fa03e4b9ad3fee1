# A pasted receipt was green after its payment had come back

**Found by** using the worker's page in Chromium at a phone's size.

**How it showed.** The page was opened, a return was recorded, and the receipt got "The bank carried it out".

**Cause.** An outcome was trusted for 5 minutes. [The earlier fix](open-page-ticks-returned-payment.md) fetched again for bank lines only, and showed the tick meanwhile, and kept it if the fetch failed.

**Fix.** No receipt or line gets a tick until its [outcome has been fetched again](../pasted-lines.md#on-the-page).

**Cost.** A tick takes two round trips. A saved statement gives none.

**Test.** "a pasted receipt is green only once…" in `pages.test.ts`.
