# A return was recorded across a gap

**Found by** independent testing of statements and files. One run reported a `gap` and recorded the return of a repeat that lay in it.

**Cause.** Adjacent days were joined whatever their balances showed, and numbers were compared only if a day lay between.

**Fix.** Numbers are always compared. A gap with no day of its own breaks the days on both sides, and a known gap in any account stops a return that needs unbroken statements.

**Cost.** A bank that numbers several accounts' statements in one sequence now shows gaps.

**Test.** The rows of `StoriesTest.aGapBreaksARunOfDays`, of which four fail at e795ae19. Both original stories now pass on a real cluster.
