# A flipped bit in the newest window's records took a replica out at its next seal

**Found by** independent testing of the core under load and faults.

**How it showed.** Each log replica got one flipped bit, each in another file. All three left service at the next seal, none could mend another, and the honest operator was slashed.

**Cause.** After each seal the archive trims the counts' undo history, and for that it reads the newest provable window's records. Damage there failed the seal, which counts as broken state and not as a flaw.

**Fix.** The trimming is skipped while that read fails. The record is then a flaw like any other, and a peer mends it.

**Cost.** None.

**Test.** `RecoveryTest.sealsAndTheMirrorGoOnPastAFlippedBitAtTheEndOfAnyFile`.
