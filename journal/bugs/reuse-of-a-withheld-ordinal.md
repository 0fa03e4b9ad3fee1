# The reuse of an ordinal went unpunished if its first use was kept back

**Fixed, except in a bond's first window.** Found by the author of the forward audit, by reading.

**How it showed.** The operator keeps an entry back, and loses a bond for it. Under the next bond it gives that ordinal to another entry of the account. The watch saw the reuse, and the bond stood.
A mirror that had gone past the lost entry only excluded the window. Independent testing of the board showed the same for a sound first use, in a window that lacks another leaf.

**Cause.** Only two leaves proved a reuse. The watch demanded the first, but an entry that has cost a bond costs no other.

**Fix.** From level 5, the first witness of `ordinal_misuse` may be a count. It must be under an earlier seal of the leaf's own bond, and at least the leaf's ordinal. The case id is the later leaf's as before, so one reuse convicts once.
The forward audit and the mirror cite the count under the seal before. If the reuse comes while the mirror learns its lost ordinals, the search for the wrong root finds the count and the leaf.

The forward audit's queue of demands for first uses is gone, with its limit of 1,024 and its loss in a restart. Past its first window, the first reuse now takes the bond.

**Why no honest log is convicted.** It gives the ordinal after the count that it sealed, whether or not it still has the entries. A new bond that lowers a false count does so in its first window, where no count is held against it.

**What has no fix.** In a bond's first window the operator can still give a withheld ordinal to a new entry. The board then holds a count, an entry that nobody has shown, a forfeit, and a new entry in its place.
It holds the very same when a count that was too high is paid for and put right. Any rule that convicts one convicts both, and that false count would cost every bond.

| Option | Verdict |
| --- | --- |
| The missed demand costs the standing bond | An honest log that has lost an entry would lose every later bond. |
| A new bond may lower only the counts that a conviction names | The operator can add such convictions for nothing, and one false root may hold many false counts. |
| A ninth offence | The page's verifier already reads a count in that place, and the misdeed is the same. |

**Cost.** Java verifiers of earlier releases cannot read such a conviction.

**Tests.** `StarvedWatchTest.aReusedOrdinalConvictsThoughItsFirstUseHasCostABond` and `LostEntryTest.aLostOrdinalThatIsGivenToANewEntryCostsTheNextBond` fail without the fix.
`OneBondTest.anOrdinalThatHasCostABondCostsTheOneThatCountsItAndUsesItAgain`, the test after it and `JudgeTest.noMixOfHonestDataConvicts` hold the rule both ways.
`StarvedWatchTest.aWithheldOrdinalThatIsReusedInTheBondsFirstWindowCostsNoSecondBond` pins the limit. It is the one exception to [the rule that an excluded window costs its bond](../an-excluded-window-costs-its-bond.md).
