# A link with `%20` in it was refused, and `/index.html` gave raw JSON

**Found by** using the worker's page in Chromium at a phone's size.

**How it showed.** A mail program had broken the link, and the browser escaped the space.

**Cause.** The page took spaces out before it undid escapes. The watch served the page only at `/`, or at a path that began with a passbook.

**Fix.** The page takes them out afterwards too. The watch ignores escapes in that path, and allows `index.html`. The warning that the passbook was sent now needs a passbook in the path or query.

**Test.** "a link opens with an escaped space…" in `pages.test.ts`; `pasted.test.ts`.
