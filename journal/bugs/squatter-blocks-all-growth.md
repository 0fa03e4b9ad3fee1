# After a replacement at a squatted address, nobody could merge or add a node

**Found by** independent testing of [the fix that caused it](party-squats-an-address.md).

**How it showed.** `init merge`, `init node` and `amend propose add-lanes` said that an address was given twice, though their own were free.

**Cause.** That fix lets a seat share an address, and the ceremony still wanted all addresses in a trust file to differ.

**Fix.** It refuses only a clash with a node that the command adds or moves.

**What remains.** A newcomer who takes a published address by mistake is not told.

**Test.** `AmendingTest.anAddressThatASeatSharesWithASquatterBlocksNoOtherNode`.
