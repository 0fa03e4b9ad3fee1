# Damage to every replica's counts or index cost the bond if history was long

**Found by** the fix for [damage at opening](damage-at-opening-costs-the-bond.md), which left it open.

**Cause.** Both were rebuilt from every entry before the archive opened, and so before its first seal.

**Fix.** The archive opens without them. A page of the counts that a seal needs is [borrowed](../counts-on-disk.md#damage) from a watch or a peer, and checked against the sealed root. The index is refilled in the background.

**What remains.** With no watch and no sound peer, the seal still waits for every entry to be read.

**Cost.** One more public route. A decision about an account whose page is missing gets `overloaded` meanwhile.

**Test.** `SalvageTest.aSealAfterDamageToTheCountsDoesNotWaitForEveryEntry`, `CountsRepairTest` and `LostCountsTest`.
