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

## Checked independently

Someone who wrote none of it looked for every other way past a mark. **One was real.** Each new leader of a cold shard spent an era on a barrier for the gateways' offers.
After 4,096 elections with no word from the board or a watch, the copy had dropped the era of its marks, took them on trust, and granted again.
A leader without an era could never answer behind that barrier, so it now writes none. Only a new freeze or a person's order spends an era, so the same would take one of those under each of 4,096 leaders.

| Way | Why it fails | In `OldCopyTest` |
| --- | --- | --- |
| Any call of a gateway, a person's order, or restarts | They pass the gate. Borrowing a rate wrote barriers too. | yes |
| The era's end is refused, or lost with its leader | The writes that wait for it fail, and the next asks again. | yes |
| Entries that the old disk's leader never committed | They are that leader's own. Whoever dropped them gave marks in a later era. | yes |
| Raft's own entries | The index moves only with a command, and an era ends at the last command before the next. | read only |
| A copy of a peer's state | It holds the eras and the index of one moment. | read only |
| The founder | Its era is never marked. | read only |
| A shard that knows itself rolled back | It does pass its marks, but only a resumption opens it, and that raises the bar. | read only |
| The chain of orders | Links and the last freeze are compared by their ids, and not by a count. | read only |
| A lane | A tenure is compared whole. A lane draws the next only once the board has confirmed the last, and closes no window without one. | read only |
| The board's record of members | No change begins until the board has confirmed the last. | read only |

With the gate switched off, every case but that of uncommitted entries grants again.
