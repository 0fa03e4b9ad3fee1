# A lane stayed shut if a large open window was lost on every replica

**Found by** the project's own notes, as what remained of [cut-entries-cost-the-bond](cut-entries-cost-the-bond.md).

**How it showed.** An archive whose open window had over 16 MiB of entries did not open once their file was lost. On every replica at once, that costs the bond.

**Cause.** The spare was one record, built in memory and written anew at each save, so it left out a larger window.

**Fix.** The open window's entries have a file of their own (`SpareTail`), to which each save appends only what is new. Older spares still mend as before.

**Cost.** One more sync in each save, and each entry that a save finds in the open window is written twice. Not measured.

**Test.** `SalvageTest.aLargeOpenWindowIsSealedThoughItsFileIsLost`.
