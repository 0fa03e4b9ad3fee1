# A range demand ended without its malformed leaf, if the operator had reported a receipt for that slot

**Found by** reading the rules of evidence after [a related fix](one-misdeed-takes-every-bond.md).

**How it showed.** In a rule test, the demand closed with the earlier conviction, which holds only the receipt. A watch could not take the sealed leaf from it, and stopped demanding.

**Cause.** Both pieces of evidence count as one misdeed.

**Fix.** Such a demand records one more conviction, which shows the sealed leaf and forfeits nothing. Clients accept no other as the end of a range demand.

**Cost.** One more record for such a slot.

**Test.** `ThirdLevelTest.aSignedLeafThatWasConvictedFirstDoesNotHideTheSealedOne`.
