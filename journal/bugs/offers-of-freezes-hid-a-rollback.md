# Offers of freezes carried an old copy of a shard past its marks

**Found by** the script `old-ledger-unwitnessed`, on starved cores. The bank executed 50 of 50 receipts twice. A second run of the same build passed, since it needs a race. Release 0.4.0 has the same code.

**Cause.** A mark is an era and an index, and a history covers it if that era reaches that index. So a leader must write nothing before its own era begins, and a cold one begins that only after it has heard the board and the watches.
Nothing enforced the rule. A cold shard takes gateways' offers of freezes, and each wrote an entry, if only a barrier. Those counted towards the old era.
A copy that lacked a few entries, and heard the gateways before the board or a watch, passed the marks and opened. A person's order to a cold shard could do the same.

**Fix.** `RollbackGuard.whenMayWrite` first ends the former era with an entry of its own, once in a leader's spell. The batcher, the admin orders and the guard's own entries all pass it.
Only an entry that begins an era does not, and the founder's, which come before any mark is given out. A shard that is known to be rolled back skips it.

| Not taken | Why |
| --- | --- |
| A cold shard declines offers | It would open without a freeze that was ordered while it waited, until the next offer. |
| Each such entry begins an era | Hundreds of gateways would push real eras out of the 4,096 that are kept, and older marks are taken on trust. |

**Cost.** One more entry at a cold start.

**Test.** `BoardMarkTest.offersOfFreezesDoNotCarryAnOldCopyPastItsMarks` grants again without the fix, for an offer with news and for one without. The script does not force the order, so its passing proves little.
