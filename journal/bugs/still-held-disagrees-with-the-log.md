# The log, the statement, the page and the CSV disagreed on what was still held

## Found by

Independent testing of holds and of the worker's page, on real processes.

## How it showed

A hold stayed held after it was paid out in another currency, or released by an id in another Unicode form. A part of a release that came back was called held, and a release in doubt counted as not made.
The page's CSV never drew a hold down. The page showed "Held 0.00" above "Still held 20.00", dropped the sum under a selection, and gave it as a fact when entries were lacking.

## Cause

The statement had a rule of its own, the page had a copy of it, and the page's CSV had a third.

## Fix

`Holds` follows the log's rule, and calls a sum unknown if an outcome is open or an entry is lacking. The page and its CSV share one such class, and the vectors hold both languages to each entry's change.
A saved statement keeps its version, so that older pages still open the usual one. A reader also accepts the sum that 0.3.0 worked out, and shows today's.

## Cost

A verifier of 0.3.0 refuses a new file whose sum differs from its own. A CSV has an extra row for a hold that was paid out in another currency, and `held` can read `unknown`.
A hold that is paid to another account still shows as held, since no passbook opens both. Mending that needs a new kind of entry in the old account, which older verifiers could not read: a release there would be paid, and a claw-back would be false.

Three smaller ways were weighed against the code, and none was built:

| Way | Why not |
| --- | --- |
| Refuse such a `pay` | It is the only way to release money to a worker whose account has closed. |
| Have the log add a `recorded` release to the old account | Older verifiers could read that, but any gateway would pay its receipt until it is recorded. |
| Have the statement ask the log for the hold's takers | A statement comes from a watch, with the log down if need be, and the operator's word would be its one unproved part. Both verifiers work `still_held` out from the entries, so a saved statement would need a new version. This is the way to try. |

## Test

The holds in `docs/vectors.json`, and `web/test/holds.test.ts` in a browser.
The runs on real processes showed no bug after the fix.

The statement now [gives the sum as an upper bound](../what-a-statement-says-is-held.md), which is true of a hold that was paid to another account too.
