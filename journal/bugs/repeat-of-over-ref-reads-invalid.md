# The repeat of a decision over its `ref` read as cancelled

**Found by** independent testing of release 0.5.0, on real processes.

**How it showed.** With the watches paused for 5 s, a second release got `retry`, and then `invalid`. No answer said `over_ref`.

**Cause.** The reason was only in the answer that made the bar.

**Fix.** The reason is stored as a second bar, on a name made from the id, and is looked up when a decision with a `ref` meets a bar.

**Cost.** One more entry in the index for such a refusal. If the reason's lane is down for that moment, a later repeat still reads `invalid`.

**Test.** `IdsThatComeAgainTest.everyRepeatOfARefusalForItsRefHasItsReasonAndACancelledIdHasNone`.
