# A payment that no longer fitted its hold kept a sound release at `retry`

**Found by** independent testing of holds, on real processes.

**How it showed.** After an undone return, 40 was left of a hold, and a `pay` of 80 waited in a batch. A release of 40 still got `retry` a minute later.

**Cause.** A part waits until an earlier one that does not fit has ended. The log ended such a one only if it was no `pay`.

**Fix.** It cancels a `pay` too. Freeing only its part could race with its approval, and let both go.

**Cost.** A person no longer decides on such a `pay`. One that keeps nothing waiting still goes to a person.

**Test.** `ChangedOutcomesTest.aReleaseThatFitsDoesNotWaitForAPaymentThatNoLongerDoes` fails without the fix.
