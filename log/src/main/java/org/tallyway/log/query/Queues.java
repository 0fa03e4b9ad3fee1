package org.tallyway.log.query;

import java.time.Instant;
import java.util.Optional;
import org.tallyway.client.payout.BankDelay;
import org.tallyway.log.book.Tracked;

/** What a lane's leader knows of the queues in which unsent payouts wait. On the world's loop. */
public interface Queues {
  /** When a payout that waits its turn should leave, if its bank is taking any. */
  Optional<Instant> expectedAt(Tracked payout);

  /** What stops the bank of a payout that is not sent. */
  Optional<BankDelay> delayOf(Tracked payout);
}
