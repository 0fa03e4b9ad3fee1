# One malformed leaf, already paid for, forfeited each later bond

**Found by** independent testing of the board.

**How it showed.** Any board account could demand a range that held the leaf. No answer was allowed, so each new bond went for `missed_demand`.

**Cause.** An answer to a range had to be well-formed entries.

**Fix.** From [level 3](refused-withdrawal-takes-effect-later.md), the proof of one malformed leaf in the range ends the demand through that leaf's
conviction, which charges the window's bond once. The log and the watches give that proof. A watch that gets it takes the leaf and demands the
slots around it, so the rest of the range cannot be withheld for nothing.

A count that was sealed too high [did the same](false-count-takes-every-bond.md).

**Cost.** A watch of 0.2.0 does not accept that ending for its own range demand, and keeps asking.

**Test.** `ThirdLevelTest`.
