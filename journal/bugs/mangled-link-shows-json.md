# A link that had lost its `#` showed raw JSON

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** So did `/dashboard/`.

**Cause.** The watch had no route for either address.

**Fix.** Both open their pages.

**Test.** "a link opens with %23…" in `pages.test.ts`.
