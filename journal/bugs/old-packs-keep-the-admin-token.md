# An admin token from old packs could stay in use for ever

**Found by** a reading of the limits of 0.5.0 (K43).

**How it showed.** Every pack from before 0.5.0 holds its party's admin token, a public watch's too. `status` names those machines, and nothing else makes anyone rotate it.

**Fix.** `upgrade finish` refuses while a node of the party has that file. The proposal was to refuse the old token a set time after the upgrade. That would stop a file bank's transport, or `recover --force` in a disaster, at a moment that nobody chose.

**What remains.** A party that deletes the file and does not rotate passes, since no node can tell that a copy was made. That stays in the limits.

**Test.** `ExposedTokenTest`.
