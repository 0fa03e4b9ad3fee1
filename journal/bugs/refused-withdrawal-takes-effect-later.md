# A refused `bond withdraw` could be handed in later, and suspend the operator

**Found by** independent testing of the board.

**How it showed.** The order was refused because windows were open. A board party kept it, and handed it in at the next `pause`.

**Cause.** An order had no expiry, and a refusal uses no sequence number.

**Fix.** From level 3 an order may name the board time at which it expires. The commands give theirs 5 s, and sign anew if it had no turn. They
report a refusal only once certified funds are past the expiry and do not show the order.

**The third level** is the board's alone, and is reached with no pause. Each node asks the other six which level their code knows (`Upgrades`),
and backs the raising block only once all know it, so a lying leader cannot leave a party behind. The level is in no certificate, since that would
change what release 0.2.0 verifies. The commands take the word of two nodes for it.

**Cost.** A refusal takes 5 s to report. Until all seven parties have upgraded, orders do not expire. One that an older command signed stays valid until the next order is taken.

**Tests.** `ThirdLevelTest`, and `RaisingTest` for the level.
