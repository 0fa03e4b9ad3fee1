# The last log node stopped though no watch could answer demands

**Found by** a review of what the project's own records admit. A tester then showed it on real processes.

**How it showed.** `pause` exited 0, the watches stopped, and the log obeyed SIGTERM in silence. One demand took the bond.

**Cause.** `SafeStop` looked only at seals.

**Fix.** A replica that knows of no other that stays repeats the check of `pause`, and goes on answering demands until that passes. It sets itself no time limit, so only its service manager or a person ends it. It leaves if no bond stands or the board is silent, so `tallyway down` is not held up.

**Cost.** An orderly stop of a whole lane waits for a watch to copy the last seal. With no watch it takes until SIGKILL. A watch that stops after the log is still not held back, since it is another party's.

**Tests.** `StoppingTest.onlyTheLastReplicasToStop…` and `RealLossTest`.
