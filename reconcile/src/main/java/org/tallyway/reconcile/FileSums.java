package org.tallyway.reconcile;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.tallyway.ledgerapi.HandOvers;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.payment.Fate;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.text.Money;

/**
 * A statement's files of transfers that are booked as one sum. A sum is taken apart only by the
 * gateways' list of the file that it names, or by the bank's own details, never by what would fit.
 */
final class FileSums {
  private final Mentions mentions;
  private final Opener opener;
  private final Profile profile;
  private final StatementMemory memory;
  private final Strays strays;
  private final UnexplainedLines unexplained;
  private final Consumer<Finding> findings;
  private final Map<String, Long> lines = new HashMap<>();

  private boolean allExplained = true;

  FileSums(
      Mentions mentions,
      Opener opener,
      Profile profile,
      StatementMemory memory,
      Strays strays,
      UnexplainedLines unexplained,
      Consumer<Finding> findings) {
    this.mentions = mentions;
    this.opener = opener;
    this.profile = profile;
    this.memory = memory;
    this.strays = strays;
    this.unexplained = unexplained;
    this.findings = findings;
  }

  /** Gives the transfers that a sum stands for, or none if they cannot be told. */
  Map<SlotId, Booking> add(Booking sum) {
    String file = Mentions.fileIn(sum.file());
    Long earlier =
        lines.putIfAbsent(
            sum.origin().statement() + " " + sum.file() + " " + sum.describe(), sum.line());
    // No details explain a sum's second debit.
    Booking stray = earlier == null ? sum : sum.as(sum.movement(), Booking.Flow.UNSURE);
    if (earlier != null && !file.isEmpty()) {
      strays.add(stray);
      report(Finding.Type.REPEATED, stray, "as line " + earlier + " was already");
      return Map.of();
    }
    Map<SlotId, Booking> transfers = file.isEmpty() ? Map.of() : transfersIn(file, sum);
    BigInteger sent = total(transfers);
    var taken = new TreeMap<>(transfers);
    taken.keySet().removeIf(this::isRejected);
    BigInteger due = total(taken);
    boolean fits = !taken.isEmpty() && due.bitLength() < Long.SIZE && sum.isFor(due.longValue());
    // The sum would fit as well if somebody had changed the accounts on the file's way.
    if (fits && profile.acceptsSums()) {
      report(
          Finding.Type.WHOLE_FILE, sum, "and is that of its %s transfers".formatted(taken.size()));
      return taken;
    }
    var detailed = new TreeMap<SlotId, Booking>();
    if (earlier == null) {
      memory
          .transfersIn(sum)
          .forEach(
              (slot, minor) ->
                  detailed.put(
                      slot,
                      sum.part(minor, opener.byLoggedKey(slot).map(Decision::account).orElse(""))));
    }
    if (detailed.isEmpty()) {
      strays.add(stray);
      allExplained = false;
      // A bank may book a file in parts, or with the transfers that it then gives back.
      boolean tooMuch = !transfers.isEmpty() && sent.compareTo(leastOf(sum)) < 0;
      if (!tooMuch) {
        unexplained.addSum(sum, earlier == null);
      }
      report(
          tooMuch ? Finding.Type.ALTERED : Finding.Type.BATCH,
          sum,
          transfers.isEmpty()
              ? "with no details"
              : fits
                  ? "which is that of its transfers, but does not show who was paid"
                  : "but what the bank took from it comes to %s %s"
                      .formatted(Money.major(due, sum.currency()), sum.currency()));
    }
    return detailed;
  }

  boolean areAllExplained() {
    return allExplained;
  }

  /** Each as it was decided. There are none unless all can be opened, and are in its currency. */
  private Map<SlotId, Booking> transfersIn(String file, Booking sum) {
    List<SlotId> slots =
        opener.books().referencesIn(file).stream()
            .flatMap(reference -> mentions.in(reference).stream())
            .sorted()
            .toList();
    var transfers = new TreeMap<SlotId, Booking>();
    for (SlotId slot : slots) {
      Decision decided = opener.byLoggedKey(slot).orElse(null);
      if (decided == null || !decided.currency().equals(sum.currency())) {
        return Map.of();
      }
      transfers.put(slot, sum.part(decided.amountMinor(), decided.account()));
    }
    return transfers;
  }

  private boolean isRejected(SlotId slot) {
    return opener
        .books()
        .handOver(slot)
        .flatMap(HandOvers.Item::fate)
        .equals(Optional.of(Fate.REJECTED));
  }

  private static BigInteger total(Map<SlotId, Booking> transfers) {
    return transfers.values().stream()
        .map(transfer -> BigInteger.valueOf(transfer.amountMinor()))
        .reduce(BigInteger.ZERO, BigInteger::add);
  }

  private static BigInteger leastOf(Booking sum) {
    return BigInteger.valueOf(sum.amountMinor() - sum.feeMinor());
  }

  private void report(Finding.Type type, Booking sum, String rest) {
    String detail =
        "%s was booked as one sum for the file %s, %s".formatted(sum.describe(), sum.file(), rest);
    if (type.severity == Finding.Severity.MISMATCH) {
      unexplained.add(sum);
    }
    findings.accept(new Finding(type, null, sum.line(), null, detail));
  }
}
