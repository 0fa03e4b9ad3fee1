# The lists showed returns that a resumption had put in doubt

**Found by** reading the fix for [a revived return](rollback-revives-undone-return.md).

**How it showed.** A look-up said `in_doubt`, while `/v1/returns`, `/v1/returns/changes` and `reconcile` still had the money as back. A part that had come back was not put in doubt at all.

**Cause.** Only the reports of outcomes asked whether a return was older than the last resumption.

**Fix.** Every reader asks, for parts too. The two lists leave such a return out, and its confirmation is a new change. The list that `reconcile` reads gives the payment as in doubt. Only a person's word that shows the whole amount by itself ends the doubt.

**Cost.** A person confirms old parts too.

**Test.** `ReturnsTest.noListShowsSuchAReturnUntilItIsConfirmed` and `aPartFromBeforeARollbackIsInDoubtUntilAPersonGivesTheTotal`.
