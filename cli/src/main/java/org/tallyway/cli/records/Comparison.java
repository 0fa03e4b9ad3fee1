package org.tallyway.cli.records;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.tallyway.cli.table.OldOutcome;
import org.tallyway.client.records.DatedOutcome;
import org.tallyway.client.records.ExportRow;
import org.tallyway.csv.Cells;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.IdForms;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.text.Money;

/** Holds an old system's payouts against a mirror bank's. It takes an export's rows in order. */
final class Comparison {
  /**
   * @param difference what sort it is, as docs/shadow.md lists them
   */
  record Difference(String id, String difference, String tallyway, String old) {}

  private record Logged(Decision decision, DatedOutcome state) {}

  private final String mirror;
  private final long toMs;
  private final List<OldPayouts.Row> old;
  private final Set<String> oldIds;
  private final Map<String, Logged> logged = new LinkedHashMap<>();

  /**
   * @param toMs a decision from this time on counts only if the old system has its id
   */
  Comparison(String mirror, long toMs, List<OldPayouts.Row> old) {
    this.mirror = mirror;
    this.toMs = toMs;
    this.old = old;
    oldIds = old.stream().map(row -> IdForms.composed(row.id())).collect(Collectors.toSet());
  }

  void take(ExportRow row) {
    Decision decision = row.decision();
    String id = IdForms.composed(decision.id());
    boolean isOfPeriod =
        decision.bank().equals(mirror) && !row.isChange() && row.logged().loggedAtMs() < toMs;
    if (isOfPeriod || oldIds.contains(id) || logged.containsKey(id)) {
      logged.put(id, new Logged(decision, row.after()));
    }
  }

  List<Difference> differences() {
    List<Difference> found = new ArrayList<>();
    Set<String> seen = new HashSet<>();
    for (OldPayouts.Row row : old) {
      String id = IdForms.composed(row.id());
      Optional<Logged> own = Optional.ofNullable(logged.get(id));
      Optional<String> sort =
          seen.add(id)
              ? own.map(its -> differenceOf(its, row)).orElse(Optional.of("only_old"))
              : Optional.of("twice_in_old");
      sort.ifPresent(
          how ->
              found.add(
                  new Difference(
                      row.id(), how, own.map(Comparison::words).orElse(""), words(row))));
    }
    logged.forEach(
        (id, own) -> {
          if (!oldIds.contains(id) && own.state().outcome() != PaymentOutcome.CANCELLED) {
            found.add(new Difference(own.decision().id(), "only_tallyway", words(own), ""));
          }
        });
    return found;
  }

  private Optional<String> differenceOf(Logged own, OldPayouts.Row row) {
    Decision decision = own.decision();
    String outcome = asOldSystemHasIt(own.state().outcome());
    if (!decision.bank().equals(mirror)) {
      // What failed at a live bank is listed as owed, and so is a reissue that was cancelled there.
      boolean isWithdrawn =
          own.state().outcome() == PaymentOutcome.CANCELLED
              && decision.details().replaces() == null;
      return Optional.of("live_and_old")
          .filter(_ -> !row.outcome().word().equals(OldOutcome.REJECTED) && !isWithdrawn);
    } else if (decision.amountMinor() != row.amountMinor()
        || !decision.currency().equals(row.currency())) {
      return Optional.of("amount");
    } else if (!Cells.isSameAccount(row.account(), decision.account())) {
      return Optional.of("account");
    }
    long part = own.state().remarks().returnedMinor();
    boolean partsAgree =
        !outcome.equals("paid") || row.outcome().returnedMinor().orElse(part) == part;
    return Optional.of("outcome").filter(_ -> !outcome.equals(row.outcome().word()) || !partsAgree);
  }

  private static String asOldSystemHasIt(PaymentOutcome outcome) {
    return switch (outcome) {
      case PAID, RECORDED -> "paid";
      case REJECTED, CANCELLED -> "rejected";
      case RETURNED -> "returned";
      case UNKNOWN, NOT_SENT, AT_BANK, IN_DOUBT -> "pending";
    };
  }

  private static String words(Logged own) {
    Decision it = own.decision();
    return words(
        it.amountMinor(),
        it.currency(),
        it.account() + " at " + it.bank(),
        own.state().outcome().code(),
        own.state().remarks().returnedMinor());
  }

  private static String words(OldPayouts.Row row) {
    return words(
        row.amountMinor(),
        row.currency(),
        row.account(),
        row.outcome().word(),
        row.outcome().returnedMinor().orElse(0));
  }

  private static String words(long minor, String currency, String to, String outcome, long part) {
    return "%s to %s, %s%s"
        .formatted(
            Money.words(minor, currency),
            to,
            outcome,
            part == 0 ? "" : ", " + Money.words(part, currency) + " back");
  }
}
