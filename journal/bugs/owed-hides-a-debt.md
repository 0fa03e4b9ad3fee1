# `owed` hid a debt, or invited a second payment

**Found by** testers of 0.5.0 on real processes, and by a review of the design.

| What happened | Cause |
| --- | --- |
| A tip of 2.00 USD took a rejected wage of 500.00 EUR off the list. | Payments by `ref` were taken off a whole failure too. |
| A part was made up in dollars, and the rest then came back unseen. | Another currency counted as the whole wage, for ever. |
| A tip after an undone return settled a later one. | Payments counted from the first failure ever. |
| The reissue of an earlier tip made up a part. Found while writing the new rule. | Only the tries after the failure were looked at. |
| A part that was made up at once stayed owed, in nine of ten wages. | The lane dated the return after the payment. |
| A release that was partly made up was held again whole. | A hold did not look at its takers' make-ups. |
| A wage whose reissue from a hold failed was on no list. | The last try decided whether it was held again. |
| A cancelled reissue of 10,000.00 put that much on the list for a wage of 100.00. | The last try gave the amount, though it was withdrawn. |
| After 120 reissues of one wage, both lists answered 503 for minutes. | A row cost the fourth power of the line's length. |

**Fix.** [One running balance](../what-is-owed-is-a-balance.md), in `MakeUps` and `OpenRule`. The log holds a make-up until its return is dated, which costs that request up to 2 s.

**Tests.** `WorkListsTest` has a case for each row but the fifth, and holds random histories against `RunningBooks`, which keeps a balance as it acts. `EarlyFollowersTest` has the fifth, on one lane and two, with a lane that cannot read the ledger, and with clocks 20 s apart.
One old assertion changed: a cancelled reissue of 90 for a wage of 100 left 90 owed, and now leaves 100.
