# A part that the old system had made up stayed plainly owed

**Found** by the tester of the running balance. The old system made up a returned part, and the mirror heard of the return 0.8 s after that `pay`. `owed` kept the part, with nothing under way, so a reader would pay it again at a live bank.

**Cause.** A `pay` that was sent before the return's date counts as a tip. At a mirror, that date says only when the mirror heard.

**Fix.** At a mirror, every payment that names the wage may be its make-up. It shows in `may_be_paid_minor`, for a person.

**Left.** An import that has a wage and its make-up in one table lists the part so too, though the table says all that is needed.

**Test.** `WorkListsTest.aPaymentThatAMirrorHadBeforeItHeardOfTheReturnMayHaveMadeItUp`.
