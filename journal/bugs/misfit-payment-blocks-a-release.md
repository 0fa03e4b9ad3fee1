# A payment that no longer fitted its hold kept a sound release at `retry`

**Found by** independent testing of holds, on real processes.

**How it showed.** After an undone return, 40 was left of a hold, and a `pay` of 80 waited in a batch. A release of 40 still got `retry` a minute later.

**Cause.** A part waits until an earlier one that does not fit has ended. The log ended such a one only if it was no `pay`.

**Fix.** Such a `pay` gives up its part once it rests, which is while it is withheld or listed. It goes to a person, and needs its part back before it can be sent.
Freeing the part could race with its approval or resumption. So a rival counts the `pay` in full, unless it saw it rest after the part was gone.

**A fix that was undone** cancelled the `pay`. That broke the promise of 0.3.0 that a person decides on it.

**Cost.** A rival gets `retry` until a cleared `pay` is listed, which takes about a minute, or until its bank's freeze has ended. Contested parts take one more look-up.

**Tests.** In `ChangedOutcomesTest`, `aReleaseThatFitsDoesNotWaitForAPaymentThatNoLongerDoes` and `aPaymentThatNoLongerFitsKeepsItsPartUntilItIsListedAndNeedsItBackToGo`.
