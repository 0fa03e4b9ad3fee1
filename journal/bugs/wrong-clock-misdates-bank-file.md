# A gateway with a wrong clock asked a file bank to pay on another day

**Found by** independent testing of the core under load and faults.

**How it showed.** With its clock 7 hours fast or 18 slow, a gateway wrote tomorrow or yesterday as a file's `ReqdExctnDt`. The bank would hold the file for a day, or refuse its date.

**Cause.** Files were dated by the gateway's own clock.

**Fix.** They are dated by the board's calendar, as keys are. Only a gateway that has had no status since it started uses its own clock, and it claims nothing.

**Cost.** None.

**Test.** `FileBankTest.aFileIsDatedByTheBoardsCalendar`.
