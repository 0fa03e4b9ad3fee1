package org.tallyway.client.statement;

import java.math.BigInteger;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.statement.Holds;

/** The sums of a statement's readable entries, kept apart by currency, kind and outcome. */
public final class Totals {
  private static final Comparator<Group> ORDER =
      Comparator.comparing(Group::currency)
          .thenComparing(Group::kind)
          .thenComparing(Group::outcome);

  /** Entries that may be added up. */
  public record Group(String currency, Kind kind, PaymentOutcome outcome) {}

  /**
   * {@code returnedMinor} is the part of {@code amountMinor} that came back while it stayed paid.
   */
  public record Row(Group group, long entries, BigInteger amountMinor, BigInteger returnedMinor) {}

  private final Map<Group, Row> rows = new TreeMap<>(ORDER);
  private final Holds holds = new Holds();

  public void add(StatementEntry entry) {
    entry.decision().ifPresent(decision -> add(decision, entry.outcome(), entry.returnedMinor()));
  }

  private void add(Decision decision, PaymentOutcome outcome, long returnedMinor) {
    holds.add(decision, outcome, returnedMinor);
    var group = new Group(decision.currency(), decision.kind(), outcome);
    rows.merge(
        group,
        new Row(
            group,
            1,
            BigInteger.valueOf(decision.amountMinor()),
            BigInteger.valueOf(returnedMinor)),
        (sum, more) ->
            new Row(
                group,
                sum.entries() + 1,
                sum.amountMinor().add(more.amountMinor()),
                sum.returnedMinor().add(more.returnedMinor())));
  }

  /** An entry that is not there may have ended any hold. */
  public SortedMap<String, Optional<BigInteger>> heldAtMost(boolean hasEveryEntry) {
    SortedMap<String, Optional<BigInteger>> left = holds.left();
    left.replaceAll((_, minor) -> minor.filter(_ -> hasEveryEntry));
    return left;
  }

  public List<Row> rows() {
    return List.copyOf(rows.values());
  }
}
