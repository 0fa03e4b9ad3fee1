# With three board nodes down, the restart of a fourth stopped the board

**Found by** reading the project's own manual, and shown by independent testing.

**How it showed.** The fourth node came back on its own disk, and waited for a welcome from four others or a roll call of six.

**Cause.** A node could not tell its own disk from an old one.

**Fix.** A board node now keeps a restart mark in memory that outlasts the process, as a log replica does. If the disk holds the mark's lock, the node has
forgotten only what it acknowledged in the mark's term, so it resumes once that term has ended. Three peers must say that no other copy of it has run.
Lives that follow one another through marks share half of their boot id, and peers count only new lineages. The mark carries those counts, so
all four may restart at once.

**Cost.** After a reboot there is no mark, and the node waits as before. A liar can be one of the three peers, so a second copy of a node is missed if
two honest ones never met it and at most one that did is in touch.

**Test.** `ResumingTest`.
