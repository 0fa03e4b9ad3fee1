package org.tallyway.reconcile;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.ledgerapi.HandOvers;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.payment.Fate;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.text.Money;

/** Compares the lines that bear one payment's reference with its decision and the ledger. */
final class PaymentLines {
  /** Any more credits under one reference are named one by one, and none is recorded. */
  private static final int MAX_CREDITS = 1000;

  private final SlotId slot;
  private final String reference;
  private final Books books;
  private final Opener opener;
  private final Period period;
  private final Consumer<Finding> findings;

  private final List<Booking> credits = new ArrayList<>();
  private HandOvers.@Nullable Item claim;
  private @Nullable Decision decision;
  private @Nullable MoneyBack back;
  private @Nullable Instant sealedAt;
  private @Nullable Long firstTransferLine;
  private long matched;

  /** Whether some line could not be weighed, and so may contradict the others. */
  private boolean incomplete;

  /**
   * @param period in which the payment must have been sealed to belong on this statement
   */
  PaymentLines(
      SlotId slot,
      String reference,
      Books books,
      Opener opener,
      Period period,
      Consumer<Finding> findings) {
    this.slot = slot;
    this.reference = reference;
    this.books = books;
    this.opener = opener;
    this.period = period;
    this.findings = findings;
  }

  SlotId slot() {
    return slot;
  }

  long matched() {
    return matched;
  }

  Optional<Instant> sealedAt() {
    return Optional.ofNullable(sealedAt);
  }

  /** Whether the transfer itself is among the lines, and not only money that came back. */
  boolean hasTransfer() {
    return firstTransferLine != null || credits.isEmpty();
  }

  void add(Booking line) {
    Optional<Decision> opened = open(line);
    if (opened.isEmpty()) {
      incomplete = true;
      return;
    }
    decision = opened.get();
    back = back == null ? new MoneyBack(decision.amountMinor()) : back;
    boolean sameCurrency = line.currency().equals(decision.currency());
    if (line.movement().fits(decision.kind())) {
      if (sameCurrency) {
        back.addDebit(line);
      } else {
        back.addForeignDebit();
      }
      checkTransfer(line, decision);
    } else if (decision.kind() == Kind.PAY
        && line.cameBack()
        && sameCurrency
        && credits.size() < MAX_CREDITS) {
      back.addCredit(line);
      credits.add(line);
    } else {
      incomplete = true;
      report(
          Finding.Type.ALTERED,
          line,
          "as a %s, but the decision is a %s of %s"
              .formatted(Codes.of(line.movement()), decision.kind().code(), amountOf(decision)));
    }
  }

  /**
   * Call it after the last line. Gives what came back, if that is sure and new to the ledger.
   *
   * @param listed the time for which the statement surely lists every booking
   */
  Optional<Return.Extent> finish(Optional<Period> listed, StrayDebits strays) {
    if (decision == null || back == null) {
      return Optional.empty();
    }
    long paid = decision.amountMinor();
    long recorded = claim().map(item -> item.returned() ? paid : item.returnedMinor()).orElse(0L);
    OptionalLong sure = incomplete ? OptionalLong.empty() : back.amountMinor(isOutsidePeriod());
    if (credits.isEmpty()) {
      if (recorded > 0 && firstTransferLine != null) {
        unconfirmed(firstTransferLine, decision, recorded, "none of that");
      }
    } else if (sure.isEmpty() && !(recorded == paid && isOneWholeCredit(paid))) {
      reportCredits(
          Finding.Type.ALTERED,
          "as money coming back, but its amount or direction does not show a return, so nothing is recorded");
    } else if (sure.isPresent()) {
      boolean seesFirstDebit =
          listed.flatMap(time -> sealedAt().filter(time::contains)).isPresent();
      boolean banksWord =
          back.isBanksWord(seesFirstDebit) && !strays.castDoubtOn(credits.getFirst(), decision);
      return judge(decision, sure.getAsLong(), recorded, banksWord);
    } else {
      matched++;
    }
    return Optional.empty();
  }

  private boolean isOneWholeCredit(long paid) {
    return credits.size() == 1 && credits.getFirst().isFor(paid);
  }

  private Optional<Return.Extent> judge(
      Decision payment, long shown, long recorded, boolean banksWord) {
    long paid = payment.amountMinor();
    String part =
        "so %s of %s came back"
            .formatted(Money.words(shown, payment.currency()), amountOf(payment));
    if (shown == 0) {
      reportCredits(
          Finding.Type.ALTERED, "as a credit that may only undo a repeat, so nothing is recorded");
    } else if (shown > recorded) {
      // Two statements may show the same credit, so their amounts are never added.
      Return.Extent extent =
          shown == paid
              ? Return.WHOLE
              : new Return.Part(Return.Source.STATEMENT, "total", shown, paid);
      if (banksWord) {
        reportCredits(Finding.Type.ALTERED, shown == paid ? "so the payment came back" : part);
        return Optional.of(extent);
      }
      reportCredits(
          Finding.Type.ALTERED,
          "as money coming back, but no code of the bank's shows that it is this payment, so nothing is recorded. If the bank confirms that it is, and is no repeat or correction, run `%s`"
              .formatted(Finding.commandToRecord(reference, extent)));
    } else if (shown == paid) {
      matched += credits.size();
    } else if (recorded == paid) {
      unconfirmed(
          credits.getFirst().line(),
          payment,
          recorded,
          "only " + Money.words(shown, payment.currency()));
    } else {
      reportCredits(
          Finding.Type.PART_RETURNED,
          part + "; the ledger has " + Money.words(recorded, payment.currency()) + " in all");
    }
    return Optional.empty();
  }

  /** The line's decision, or else a finding that says why it cannot be compared. */
  private Optional<Decision> open(Booking line) {
    if (claim == null && line.fault().isEmpty()) {
      claim = books.handOver(slot).or(() -> ruledOn(line)).orElse(null);
    }
    if (!line.fault().isEmpty()) {
      findings.accept(
          new Finding(Finding.Type.UNREADABLE, reference, line.line(), null, line.fault()));
    } else if (claim == null) {
      report(Finding.Type.UNBACKED, line, "but no gateway sent that receipt to this bank");
    } else if (claim.fate().equals(Optional.of(Fate.REJECTED))) {
      report(
          Finding.Type.UNBACKED,
          line,
          "but the bank had rejected it, so it may have been issued anew");
    } else if (!(books.logged(slot) instanceof Books.Logged.Sealed(var entry, Instant at))) {
      reportUnopened(line, "but its window is not sealed yet");
    } else if (entry.isEmpty()) {
      sealedAt = at;
      report(Finding.Type.UNBACKED, line, "but the operator sealed no decision in that slot");
    } else {
      sealedAt = at;
      return open(line, entry.get());
    }
    return Optional.empty();
  }

  private Optional<HandOvers.Item> claim() {
    return Optional.ofNullable(claim);
  }

  /**
   * A ruling after a rollback leaves the ledger with no bank for the slot. The decision names it,
   * since only its own bank's key opens it.
   */
  private Optional<HandOvers.Item> ruledOn(Booking line) {
    return isForThisBank(line) ? books.executedAtAnyBank(slot) : Optional.empty();
  }

  private boolean isForThisBank(Booking line) {
    return books.logged(slot) instanceof Books.Logged.Sealed(var entry, var _)
        && entry.flatMap(found -> opener.byLine(line, slot, found)).isPresent();
  }

  private Optional<Decision> open(Booking line, Entry entry) {
    if (line.account().isEmpty()) {
      Optional<Decision> opened =
          Optional.ofNullable(decision).or(() -> opener.byLoggedKey(slot, entry));
      if (opened.isEmpty() && line.movement() == Booking.Movement.RETURN) {
        report(Finding.Type.ALTERED, line, "as a return, but with no account; nothing is recorded");
      } else if (opened.isEmpty()) {
        reportUnopened(line, "with no account, and the log gives no key that opens the decision");
      }
      return opened;
    }
    if (!opener.isFor(line.account(), entry)) {
      report(Finding.Type.ALTERED, line, "but the decision is for another account");
      return Optional.empty();
    }
    Optional<Decision> opened = opener.byAccount(line.account(), entry);
    if (opened.isEmpty()) {
      report(
          Finding.Type.UNBACKED,
          line,
          "but what the operator sealed in that slot cannot be opened");
    }
    return opened;
  }

  private void checkTransfer(Booking line, Decision decided) {
    if (reportedAsRepeat(line)) {
      return;
    }
    if (!line.currency().equals(decided.currency()) || !line.isFor(decided.amountMinor())) {
      report(Finding.Type.ALTERED, line, "but the decision is for " + amountOf(decided));
      return;
    }
    if (line.movement() == Booking.Movement.UNSTATED && line.flow() != Booking.Flow.OUT) {
      incomplete = true;
      report(
          Finding.Type.UNREADABLE,
          line,
          "but the file has no signs and no direction, so the row's other cells may mean that it came back; export it with signs, or add a column \"direction\" that says debit or credit");
      return;
    }
    if (line.amountMinor() != decided.amountMinor()) {
      report(
          Finding.Type.FEE,
          line,
          "of which " + Money.words(line.feeMinor(), line.currency()) + " is the bank's fee");
    }
    if (claim().flatMap(HandOvers.Item::fate).isEmpty()) {
      report(
          Finding.Type.IN_DOUBT,
          line,
          "as decided, but the ledger still waits for the bank's answer");
    } else if (isOutsidePeriod()) {
      report(
          Finding.Type.OTHER_PERIOD,
          line,
          "but it was sealed at " + sealedAt + ", outside the statement's period");
    } else if (line.account().isEmpty()) {
      report(Finding.Type.UNCHECKED, line, "as decided, but with no account to compare");
    } else {
      matched++;
    }
  }

  /** A repeat shows without the decision. */
  private void reportUnopened(Booking line, String why) {
    if (line.cameBack() || !reportedAsRepeat(line)) {
      report(Finding.Type.UNCHECKED, line, why);
    }
  }

  private boolean reportedAsRepeat(Booking line) {
    if (firstTransferLine == null) {
      firstTransferLine = line.line();
      return false;
    }
    report(Finding.Type.REPEATED, line, "as line " + firstTransferLine + " was already");
    return true;
  }

  private boolean isOutsidePeriod() {
    return sealedAt != null && !period.contains(sealedAt);
  }

  private void unconfirmed(long line, Decision payment, long recorded, String shown) {
    String detail =
        "the ledger says that %s came back, and the statement shows %s"
            .formatted(Money.words(recorded, payment.currency()), shown);
    findings.accept(
        new Finding(Finding.Type.UNCONFIRMED_RETURN, reference, line, payment.id(), detail));
  }

  private void reportCredits(Finding.Type type, String rest) {
    credits.forEach(line -> report(type, line, rest));
  }

  private void report(Finding.Type type, Booking line, String rest) {
    String id = decision == null ? null : decision.id();
    findings.accept(
        new Finding(type, reference, line.line(), id, line.describe() + " was booked, " + rest));
  }

  private static String amountOf(Decision decision) {
    return Money.words(decision.amountMinor(), decision.currency());
  }
}
