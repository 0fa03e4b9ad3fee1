# One gap of several ordinals cost a bond for each

**Found by** reading the rules after [an earlier fix](false-count-takes-every-bond.md).

**How it showed.** In the board's rule tests, ordinals 4, 5 and 3 below one sealed leaf were demanded in turn, and each took a new bond.

**Cause.** A paid miss settled only its own ordinal.

**Fix.** From level 3, a higher entry of the account may be sent as the answer. If a missing entry of that account has cost that window's bond or a later one, the demand is backed by the paid bond. It stays open, so the asker still gets
the entry or a conviction. Logs and watches send such an entry by themselves.

A count that is too high with no leaf above it needs no rule. The operator seals the true count, which answers every demand beyond it, and pays one bond.

**The earlier test was wrong.** It sealed the false count again under the new bond, and expected that to be free. The board cannot tell that from a new entry that is withheld. Nor can an old count prove that an entry was
due: an operator could seal a huge one, lose a bond, and have bought every later gap. Only a sealed leaf bars lower ordinals from later windows.

**What remains.** An account's last entries, if they are truly lost, can each cost a bond. That breaks no promise, since each is a decision withheld from its worker and so a misdeed of its own. One entry that costs two bonds is a known issue.

**Cost.** One more record for each bond that an entry demand forfeits.

**Test.** `OneBondTest.aLeafThatSkipsSeveralOrdinalsCostsOneBond`, `aCountThatIsTooHighByTwoCostsOneBondOnceItIsPutRight` and `aGapThatIsPaidForFreesNoLaterGapAndNoOtherAccount`; `AnswererTest`.
