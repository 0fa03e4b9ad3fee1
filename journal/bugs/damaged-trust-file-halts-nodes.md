# A damaged trust file halted the running nodes that read it

**Found by** independent testing of the operator's tools.

**How it showed.** A zeroed first sector, or a watch's key cut short, halted six nodes. The honest operator was convicted.

**Cause.** The JSON library takes zeros for UTF-32 and throws an `IOException`, which passed the reloader as unchecked. Watches' keys were parsed only where they were used.

**Fix.** `Reloaded` treats any failure of a reader as a file that cannot be used, and `status` names it. Every key is parsed as the file is read. Reading the code showed one more fault: while the file was unusable, a node also learnt no amendment, such as a bank's retirement. It now applies them to the last sound file.

**Cost.** None.

**Test.** `ReloadingTest`: `noDamageToATrustFileGetsPastItsReader`, `aTrustFileWithADamagedKeyIsNotTakenUp` and `whatANodeLearnsElsewhereCountsWhileItsFileIsDamaged`.
