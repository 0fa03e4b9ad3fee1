package org.tallyway.simulator.checks;

import static org.tallyway.simulator.Promise.BRAKES_HOLD;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.simulator.Journal;

/**
 * Holds what the log lets go against the limits and the approvals. A decision is let go once anyone
 * has seen its whole receipt, since any gateway would pay that.
 */
public final class Clearances {
  /** No other client of a run uses it, and no run lasts an hour. */
  public static final String LIMITED = "CHF";

  public static final long PER_PAYOUT = 1000;
  public static final long PER_BANK_HOUR = 12_000;

  private final Journal journal;
  private final Map<String, String> batchOf = new HashMap<>();
  private final Map<String, Long> mostApproved = new HashMap<>();
  private final Map<String, Long> goneOfBatch = new HashMap<>();
  private final Map<String, Long> goneAtBank = new HashMap<>();
  private final Set<String> resumed = new HashSet<>();
  private final Set<String> gone = new HashSet<>();

  Clearances(Journal journal) {
    this.journal = journal;
  }

  /** Call it, like the next two, before the request is sent. */
  public void sentIn(String batch, String id) {
    batchOf.put(id, batch);
  }

  public void approving(String batch, long count) {
    mostApproved.merge(batch, count, Math::max);
  }

  public void resuming(String id) {
    resumed.add(id);
  }

  void letGo(Decision decision) {
    String id = decision.id();
    String batch = batchOf.get(id);
    if (!gone.add(id)) {
      return;
    }
    if (batch != null) {
      journal.check(
          goneOfBatch.merge(batch, 1L, Long::sum) <= mostApproved.getOrDefault(batch, 0L),
          BRAKES_HOLD,
          () -> id + " was let go beyond any approval of " + batch);
    }
    if (decision.currency().equals(LIMITED) && !resumed.contains(id)) {
      long atBank = goneAtBank.merge(decision.bank(), decision.amountMinor(), Long::sum);
      journal.check(
          decision.amountMinor() <= PER_PAYOUT && atBank <= PER_BANK_HOUR,
          BRAKES_HOLD,
          () ->
              "%s of %d was let go, which makes %d at its bank"
                  .formatted(id, decision.amountMinor(), atBank));
    }
  }
}
