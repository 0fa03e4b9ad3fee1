# `--record` recorded what was no return

**Found by** independent testing of statements and files. It took recalls, an undone return, a return that was sent again, and another worker's return.

**Cause.** Any reason passed unless a short list had it. Stray debits were forgotten after each file, and the order of lines was ignored. The command spoke to the ledger as a person.

**Fix.** `Verdict` takes only known reasons, and the most doubtful line of a booking counts. Stray lines are remembered. A credit that fits a longer reference proves nothing. The ledger ignores a statement's word after any undo.
It finds the undo in its list of changes. A new mark would have changed how stored undos replay, and would have missed older ones.

**Cost.** More returns go to a person. The ledger's return has a new tag, and each such return scans its lane's list of changes.

**Test.** `StoriesTest.onlyAProvenReturnIsRecorded` and `aCutReferenceRecordsNothingForThePaymentThatItSeemsToName`. They fail at e795ae19. `ReturnsTest.aStatementNeverOverrulesAnUndoAndAPersonMay` covers the ledger. The five original stories now pass on a real cluster.
