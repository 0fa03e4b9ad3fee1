# One false count, voided receipt or missing entry forfeited each later bond

**Found by** reading the rules of evidence after [a related fix](one-misdeed-takes-every-bond.md).

**How it showed.** In the board's rule tests, three ways. A count that was sealed too high made the true count `count_too_low` in every later window. So did a voided receipt. And an entry
that does not exist could be demanded again under each new seal.

**Cause.** Such evidence charges the later of its two windows, and an entry demand has a new id with each seal.

**Fix.** From level 3 the board keeps the number of the last forfeited bond. It refuses to hold a later bond to a count or a receipt from that bond or before. Nothing goes free: a true
claim has a sealed leaf, which still convicts. A demand for an entry that has cost a bond is backed by that bond, so it can still be answered, and a miss is recorded with nothing forfeited.

**Rejected.** Settling a whole account with one conviction would let one bond buy every later lie about that worker.

**Later.** A gap of several ordinals was [mended later](one-gap-takes-a-bond-for-each-ordinal.md). A bond that was forfeited below level 3 was not remembered at first. From level 4 the board reads its older convictions again, since each names its bond and forfeit. It reads 256 in a block, because an operator can heap up free ones, and one long block would unseat every leader in turn.

**Cost.** Two more kinds of record in the board's state. `slash` needs the sealed leaf for such a case, and now prefers it.

**Test.** `OneBondTest`, and for the older bonds its `aCountThatCostABondBeforeTheUpgradeCostsNoOther`.
