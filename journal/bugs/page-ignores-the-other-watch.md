# The worker's page failed with its watch, though another was up

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** The link gave the browser's error. An open page said that no watch could be reached, and hid the other's address.

**Cause.** A link names one watch, and the page gave no other address once it could reach none.

**Fix.** An open page goes on with another watch and shows every address. `passbook --link` prints them all.

**Test.** "any watch serves a link whose own watch hangs or is down" in `pages.test.ts`.
