# A lost stretch was given up only eight windows at a time

**Found by** running the case of [the damaged stretch](damaged-stretch-costs-many-bonds.md) after its fix.

**How it showed.** With entries lost in 20 windows, `watch clear` took the watches past 8. Each next 8 needed a missed demand and another `clear`, or half an hour.

**Cause.** A watch gives a window up only after its own demand is missed, and it fetched only 8 ahead.

**Fix.** Once a demand is missed, it fetches up to 256 windows ahead, within the same bound on entries. Their demands run out together, a deadline later.

**Cost.** More demands and more tries of the sources while it waits. A `clear` before that second deadline must be repeated once.

**Test.** `LostEntryTest.aLostStretchOfManyWindowsIsGivenUpAtOnce`.
