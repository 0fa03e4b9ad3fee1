# A claw-back that was told `retry` was barred by another, though both fitted

**Found by** independent testing of holds, on real processes.

**How it showed.** A wage of 100.00 had a hold. A claw-back of 10.00 got `retry` in a pause, and a second of 10.00 came first afterwards. The first was then barred for good.

**Cause.** A hold or a failed taker makes an attempt look all rivals up, and that step barred each one that had not been logged within 5 s.

**Fix.** Bars come in a step of their own, and only if a decision is still contested after all parts have been corrected. A hold's place now stores its amount, so one that is not logged does not stand for the whole payment.

**Cost.** A second round of look-ups before a bar. Stored reservations have one more field.

**Test.** `ChangedOutcomesTest.aTakerThatIsLateIsNotBarredByOneThatFitsBesideIt` fails without the fix.
