# A wage that was paid by hand stayed plainly owed

**Found by** independent testing of `owed` on real processes, with `pay-naming-an-earlier-try-is-not-shown`.

**How it showed.** A wage and its reissue were rejected. A `pay` then named the wage in `ref`. `owed` listed the reissue with nothing under way, which invites a second payment.

**Cause.** Whoever sends a reissue has judged the payments that name the tries before it. `OpenRule` took that to hold even for payments that came after the reissue.

**Fix.** Each try has a second balance, of the payments that name an earlier try and were logged no sooner than itself. They settle nothing, and count as `may_be_paid_minor`, unless the try stood paid at the time. A part that came back, and a release that is held again, had the same fault.

**Not taken.** Moving such a payment to the newest try's own balance. It would count twice after a cancelled reissue, and a later failure would change closed periods.

**Cost.** A line with both many tries and many such payments takes their product to join.

**Tests.** `WorkListsTest.aPaymentThatNamesTheFirstTryAfterItsReissueFailedMayBeTheWage` and the two after it. The random platform in `RunningBooks` now names earlier tries too.
