# A withheld window concerned only its first 32 workers

**Found by** independent testing of the board.

**How it showed.** The operator withheld a window of 100 entries, and was convicted. The 41st worker's statement exited 0, and the page was green.

**Cause.** The command and the page went by the demand's slots, and a watch demands only the first 32 that it lacks.

**Fix.** A missed range concerns its whole window, as a missed seal does. A watch's index gives each window's first missed range to all its accounts, and later ones only to those of their own slots, so a flood of them adds no more to it than before.
A saved file may sort its convictions by either rule, and gets today's verdict.

**Cost.** If one entry is lost, every account of its window exits 4. Nothing on the board says which entries were lacking. Older programs refuse a new file whose `offences` differ by this rule.

**Tests.** `WitnessedStatementTest`: `aMissedRangeConcernsItsWholeWindowAndOlderFilesThatDenyItVerify` and `aFloodHidesNoMissedRangeOfTheAccountsWindow`; and `web/test/convictions.test.ts`.
In `aFloodHidesNoMissedRangeThatHeldTheAccountsEntry`, the other account's range moved to another window.
