# A bank's new return is ignored after an undo

**Found by** independent testing of the clients, on real processes.

**How it showed.** A keyed bank listed a return, and a person undid it. The bank then listed another, with a new code or as a part. The payout stayed `paid`, and `status` named nothing.

**Cause.** Gateways repeat a bank's whole list, so the ledger keeps the most that the bank has said, through an undo, and ignores anything up to that.

**It is open.** These fixes were reasoned about, and none was built.

| Fix | Fault |
| --- | --- |
| Take a word with another code or amount | A restarted gateway tells all of a payment's old items again, so one with two would overrule its undo. |
| Name each second item in `status` | Nothing would end the notice if the bank only listed one return twice. |
| Keep in the ledger how many items an undo covered | It is sound only where lists forget nothing, and changes a command and a stored format. |

**Test.** `MoneyBackTest.aBanksNewReturnCountsAfterAnUndo` is expected to fail.

Release 0.5.0 fixed it: see [what a bank means](../what-a-bank-means.md).
