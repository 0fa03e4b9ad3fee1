# One board node made `demand` say `answered` for a voided receipt

**Found by** independent testing of the board.

**How it showed.** The node replied with the true proof that the slot was a void, called that an answer, and filed nothing. The command exited 0.

**Cause.** `ReplyChecks.demand` checked that the proof was for the receipt's slot, and never compared the leaf. Only `verify` did.

**Fix.** The comparison moved into `ReplyChecks`, which the command, the watches and `verify` share. The block that takes another leaf also convicts, so an honest node says `convicted`.

**Cost.** None.

**Test.** `LyingNodeTest.theProofOfAnotherLeafIsNoAnswer`.
