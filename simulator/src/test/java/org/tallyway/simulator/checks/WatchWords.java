package org.tallyway.simulator.checks;

import static org.tallyway.simulator.Promise.WHOLE_HISTORY;

import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.statement.Census;
import org.tallyway.simulator.Journal;

/** Compares what watches sign for a statement with the account's history and the bank's books. */
public final class WatchWords {
  private final Journal journal;
  private final Wages wages;

  /** The ids of the decisions that the bank has executed. */
  private final Set<String> executed = new HashSet<>();

  /** The decisions of which a watch has said that they never were nor will be executed. */
  private final Set<String> writtenOff = new HashSet<>();

  WatchWords(Journal journal, Wages wages) {
    this.wages = wages;
    this.journal = journal;
  }

  /** Those of these decisions that the bank has executed by now. */
  public Set<String> executedAmong(Collection<String> ids) {
    return ids.stream().filter(executed::contains).collect(Collectors.toSet());
  }

  /** Checks a census of the same windows as a whole history with so many entries. */
  public void counted(Census census, long entries) {
    journal.note("census", census.leaves() + " leaves in " + census.windows() + " windows");
    journal.check(
        census.leaves() == entries && census.misnumbered() == 0,
        WHOLE_HISTORY,
        () -> "a watch counts other leaves than a statement's " + entries + ": " + census);
  }

  /** Checks one outcome, now and against all that the bank does later. */
  public void told(String id, PaymentOutcome outcome, boolean executedWhenAsked) {
    journal.note("outcome " + outcome.code(), id);
    boolean right =
        switch (outcome) {
          case PAID -> executed.contains(id);
          case NOT_SENT -> !executedWhenAsked;
          case CANCELLED, REJECTED -> {
            writtenOff.add(id);
            yield !executed.contains(id);
          }
          case RETURNED -> wages.wasSentBack(id);
          // Every simulated bank carries every kind.
          case RECORDED -> false;
          case AT_BANK, IN_DOUBT, UNKNOWN -> true;
        };
    journal.check(
        right,
        WHOLE_HISTORY,
        () -> "the bank's books contradict " + id + " being " + outcome.code());
  }

  void executed(String id) {
    executed.add(id);
    journal.check(
        !writtenOff.contains(id),
        WHOLE_HISTORY,
        () -> id + " was executed after a statement had written it off");
  }
}
