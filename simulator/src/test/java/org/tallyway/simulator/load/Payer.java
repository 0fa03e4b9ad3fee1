package org.tallyway.simulator.load;

import java.util.List;
import org.tallyway.client.payout.Priority;
import org.tallyway.protocol.decision.Decision;

/** An engine's way to the log. It goes on until each decision is executed or pending. */
interface Payer {
  /** Runs {@code taken} once, when a node has taken the list. */
  void pay(List<Decision> decisions, Priority priority, Runnable taken);
}
