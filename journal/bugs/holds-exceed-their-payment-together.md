# Several holds on one payment exceeded it together

**Found by** reading the code, during [the fix of claw-backs](claw-backs-pass-their-payment.md).

**How it showed.** In a test, three holds of 40 were executed on a payment of 100.

**Cause.** Each hold was judged alone.

**Fix.** A hold already had a place among its payment's reservations. It is now judged against the holds before it, each less what has been released of it. One that needs a release that is still under way waits for it.
Holds that an undo puts over their payment are listed as `over_ref`. What was released comes from the decisions and their outcomes, so no stored part has to follow each release.

Holds and claw-backs each have the whole payment, as the manual allowed. Counting them together would refuse an engine that holds, claws back from the payment, and then releases.

**Cost.** A hold that is not its payment's only follower takes up to three more look-ups.

**Tests.** The four tests of holds on one wage in `ChangedOutcomesTest`, and `RefModelTest`, whose model has the new rule, fail without the fix.
`clawBacksThroughHoldsAndReleasesTakeNoMoreThanTheWage` held a wage twice over as its setting. It now releases the first hold before the second.
