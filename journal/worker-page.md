# The worker's page: one file, the same everywhere

**Problem.** The page must be checked by people who do not trust the watch that serves it, and must
build with no step beyond the README's.

## Where the genesis comes from

Embedding the genesis in the page makes each deployment's file different, so nobody can compare its
hash with the published one. Fetching it lets a watch supply a board of its own. The passbook's 4
check bytes settle it: they are an HMAC of the fingerprint under the worker's secret, which the watch
never sees, so a false genesis passes once in 2^32 tries with no way to test offline. The page is
therefore the same bytes everywhere, and is also the offline verifier.

## Cryptography

WebCrypto was not tried. It is asynchronous for each hash, and cannot check that a signature's R has
prime order, which the board does. The noble libraries do both in a page of 71 KB. In headless
Chromium on a busy machine, 1,001 entries were fetched, verified and drawn in 655 ms.

## Committed build output

Running npm from Maven would put Node.js among the prerequisites, or download it at build time. The
two built files are committed instead, and CI fails if they differ from a fresh build.

## Decimals

`Intl.NumberFormat` knows each currency's everyday digits (CLDR), which are not ISO 4217's minor
units: for the Iraqi dinar they are 0 and 3. Using it would have shown a thousand times the amount.
The page carries the ISO table, and formats from a decimal string so that 2^53 − 1 keeps every digit.

## Freshness

The browser reaches the board through the watch, so the watch can replay an old certificate. Only
the device's clock can show that. Five minutes leaves room for a phone that is off a little; the
verdict always gives its time.
