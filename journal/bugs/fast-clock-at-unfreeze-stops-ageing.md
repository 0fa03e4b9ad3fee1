# One fast clock at an unfreeze switched the age limit off

**Found** by a tester of the core. A freeze was lifted at a node whose clock was two hours ahead. With an age limit of 10 s, payouts of every lane were then sent after 30 s, with no person.

**Cause.** The node that is asked dates the lifting, and every lane took the bank for frozen until that date.

**Fix, in part.** A node that sees a lifting dated over 2 s ahead counts the freeze only for as long as it saw it stand. So in doubt a payout ages, and is listed for a person.
Dating orders by the board's calendar was rejected: a log whose clocks all differ from the board's would then age its frozen payouts.

**Open.** A process that starts after the false date has passed believes it, so a payout that waited through both can be sent late. The cure is a lane's own date for each freeze and lifting, in its replicated state.
By reading, a wrong clock also misdates a freeze's start, a batch's approval and a token's ban.

**Tests.** `FreezeCalendarTest`, whose last test is marked as expected to fail.
