# A link with a wrong or dropped account was green

**Found by** a tester, in Chromium on a real cluster.

**How it showed.** A link for one right account and one wrong one was "Complete and verified". So was a link whose `of2` was damaged, with the second account ignored.

**Cause.** Emptiness was tested only over all parts together. A link whose head did not match was read as a single passbook.

**Fix.** [Each account is judged](../one-verdict-for-a-link.md#an-account-with-nothing). Passbooks in a row are read together, and refused unless the head counts them.

**Test.** `web/test/joint.test.ts`.
