# `init merge` reported success, and an older amendment undid it on every node

**Found by** independent testing of the operator's tools.

**How it showed.** The payment side published its nodes, and later moved its gateway. The operator, who had not fetched that amendment, merged the new file. Its log nodes kept the old address, and payouts stayed `pending`.

**Cause.** The merged file had the sender's newer nodes, and lacked the amendment. Each node learnt that by itself, and applied it on top.

**Fix.** `init merge` tries the sender's further amendments on its result. If they would change that party's nodes, it refuses, and says to run `amend fetch` first.
It does not take them from the file, since only the board can show that they were enacted.

**Cost.** Such a merge now needs the board to be reachable first.

**Test.** `AmendingTest.aMoveIsNotMergedWhileAnAmendmentThatIsYetToBeFetchedWouldUndoIt`.
