# After the ledger's rollback, a file with a cancelled transfer was left for a person to send

**Found by** independent testing of [the recall of unfetched files](cancelled-file-is-fetched.md).

**How it showed.** A transfer was cancelled, and its file went back to `waiting`. After a rollback the file lay there until a person deleted it. One that had been taken back twice was not even named by `status`. With the directory restored too, the file was stuck, and could be sent by hand.

**Cause.** Under a rollback's bar the ledger answered a withdrawal with the old file's name, just as for a sound transfer.

**Fix.** It now answers `barred`, and gateways treat that as `cancelled`: the transfer is left out, and its payment is in doubt. They also ask about each stuck file before `status` names it, and delete one that has such a transfer. No ruling frees a transfer that the ledger knows to have left, since the deleted file may be a restored copy.

**A fix that failed.** The advice to send no file from before a rollback left that judgement to a person.

**What is left.** A stuck file that cannot be read is not checked. One that was stuck before the rollback [is checked again too](stuck-file-outlives-a-rollback.md).

**Cost.** A ledger write for each stuck file at each gateway. `status` names no new stuck file while the ledger is silent.

**Tests.** `FetchingTest.aFileThatWasTakenBackIsInDoubtOnceTheLedgerHasForgottenThat` and the three after it; `FileBanksTest.aWithdrawalLearnsThatARollbackMayHaveLostACancellation`.
