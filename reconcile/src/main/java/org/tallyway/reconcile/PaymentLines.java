package org.tallyway.reconcile;

import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.ledgerapi.HandOvers;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.payment.Fate;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.text.Money;

/** Compares the lines that bear one payment's reference with its decision and the ledger. */
final class PaymentLines {
  /** Any more lines under one reference are named one by one, and nothing is recorded. */
  private static final int MAX_LINES = 1000;

  private final SlotId slot;
  private final String reference;
  private final Books books;
  private final Opener opener;
  private final History history;
  private final Consumer<Finding> findings;

  /** The lines that were read, each as it is to be remembered. */
  private final List<Booking> lines = new ArrayList<>();

  /** The debits of just what was decided. */
  private final List<Booking> debits = new ArrayList<>();

  private final List<Booking> otherDebits = new ArrayList<>();
  private final List<Booking> toOtherAccounts = new ArrayList<>();
  private final List<Booking> credits = new ArrayList<>();

  /** Its bookings that only other statements show. */
  private List<Booking> remembered = List.of();

  private HandOvers.@Nullable Item claim;
  private @Nullable Decision decision;
  private @Nullable Hash payee;
  private @Nullable Instant sealedAt;
  private @Nullable Long firstTransferLine;
  private long matched;
  private long lineCount;
  private long fees;

  /** Whether some line could not be weighed, and so may contradict the others. */
  private boolean incomplete;

  PaymentLines(
      SlotId slot, String reference, Opener opener, History history, Consumer<Finding> findings) {
    this.slot = slot;
    this.reference = reference;
    books = opener.books();
    this.opener = opener;
    this.history = history;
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

  /** The tag of the account that it paid. */
  Optional<Hash> payee() {
    return Optional.ofNullable(payee).filter(_ -> decision != null && decision.kind().paysWorker());
  }

  boolean wentToThisBank() {
    return claim != null;
  }

  /** Whether the transfer itself is among the lines, and not only money that came back or a fee. */
  boolean hasTransfer() {
    return firstTransferLine != null || credits.size() + fees < lineCount;
  }

  /**
   * Whether the ledger still waits for the bank, and all that any statement shows is one clear
   * debit of just what was decided, to its account. Call it after {@link #finish}.
   */
  boolean isCleanlyBookedAndUnsettled() {
    if (incomplete
        || lineCount - fees != 1
        || debits.size() != 1
        || claim().flatMap(HandOvers.Item::fate).isPresent()) {
      return false;
    }
    Booking debit = debits.getFirst();
    return debit.isClearDebit()
        && !debit.account().isEmpty()
        && remembered.stream()
            .allMatch(other -> other.movesSameMoneyAs(debit) && other.day().equals(debit.day()));
  }

  boolean hasOnlyFees() {
    return fees == lineCount;
  }

  void add(Booking line) {
    if (++lineCount > MAX_LINES) {
      incomplete = true;
      report(Finding.Type.REPEATED, line, "after " + MAX_LINES + " lines with that reference");
      return;
    }
    Decision opened = open(line).orElse(null);
    if (claim != null && line.fault().isEmpty()) {
      boolean unweighed = opened == null && line.cameBack();
      lines.add(unweighed ? line.as(line.movement(), Booking.Flow.UNSURE) : line);
    }
    if (opened == null) {
      incomplete = true;
      return;
    }
    decision = opened;
    if (line.movement().fits(opened.kind())) {
      (isTransfer(line, opened) ? debits : otherDebits).add(line);
    } else if (opened.kind().paysWorker()
        && line.cameBack()
        && line.currency().equals(opened.currency())) {
      credits.add(line);
    } else {
      incomplete = true;
      report(
          Finding.Type.ALTERED,
          line,
          "as a %s, but the decision is a %s of %s"
              .formatted(Codes.of(line.movement()), opened.kind().code(), amountOf(opened)));
    }
  }

  /** Call it after the last line. Gives what came back, if that is sure and new to the ledger. */
  Optional<Return.Extent> finish() {
    remembered = history.otherThan(lines, slot);
    toOtherAccounts.forEach(
        line -> reportOddDebit(line, "but the decision is for another account"));
    Optional<Return.Extent> extent = Optional.empty();
    if (decision != null) {
      Decision decided = decision;
      debits.forEach(line -> checkTransfer(line, decided));
      otherDebits.removeIf(line -> passesAsFee(line, decided));
      otherDebits.forEach(
          line -> reportOddDebit(line, "but the decision is for " + amountOf(decided)));
      extent = decided.kind().paysWorker() ? weighCredits(decided) : extent;
    }
    if (history.isKept() && !lines.isEmpty()) {
      history.memory().keep(slot, Stream.concat(remembered.stream(), lines.stream()).toList());
    }
    return extent;
  }

  private Optional<Return.Extent> weighCredits(Decision payment) {
    long paid = payment.amountMinor();
    var back = new MoneyBack(paid);
    Stream.of(remembered, debits, otherDebits, credits)
        .flatMap(List::stream)
        .filter(line -> line.movement() != Booking.Movement.FEE)
        .forEach(line -> back.add(line, payment.currency()));
    long recorded = claim().map(item -> item.returned() ? paid : item.returnedMinor()).orElse(0L);
    boolean debitedElsewhere = !debits.isEmpty() && mayRepeatAnUnseenDebit(debits.getFirst());
    OptionalLong sure = incomplete ? OptionalLong.empty() : back.amountMinor(debitedElsewhere);
    if (credits.isEmpty()) {
      if (recorded > sure.orElse(0) && firstTransferLine != null) {
        unconfirmed(firstTransferLine, payment, recorded, "less or none of that");
      }
    } else if (sure.isEmpty() && !(recorded == paid && isOneWholeCredit(paid))) {
      reportCredits(
          Finding.Type.ALTERED,
          "as money coming back, but its amount or direction does not show a return, so nothing is recorded");
    } else if (sure.isPresent()) {
      boolean inDoubt =
          credits.stream().anyMatch(credit -> history.strays().castDoubtOn(credit, payment));
      if (inDoubt) {
        lines.replaceAll(Booking::withoutBanksCode);
      }
      return judge(
          payment, sure.getAsLong(), recorded, !inDoubt && back.isBanksWord(seesFirstDebit()));
    } else {
      matched++;
    }
    return Optional.empty();
  }

  /** Whether all that was booked since the seal is in sight, so that a sole debit is no repeat. */
  private boolean seesFirstDebit() {
    Instant sealed = sealedAt;
    if (sealed == null) {
      return false;
    }
    // Within the statement's own days, the hour of the seal decides.
    boolean withinOwnDays = history.days().isInCurrentFile(history.profile().dayOf(sealed));
    return (withinOwnDays || remembered.isEmpty())
        ? history.listed().filter(time -> time.contains(sealed)).isPresent()
        : credits.stream().allMatch(credit -> history.isUnbroken(sealed, credit));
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
      // One running total under one id, so that the ledger counts nothing twice.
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
      payee = entry.get().leaf().tag();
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
    return opener.byLine(line, slot).flatMap(_ -> books.executedAtAnyBank(slot));
  }

  private Optional<Decision> open(Booking line, Entry entry) {
    if (line.account().isEmpty()) {
      Optional<Decision> opened = Optional.ofNullable(decision).or(() -> opener.byLoggedKey(slot));
      if (opened.isEmpty() && line.movement() == Booking.Movement.RETURN) {
        report(Finding.Type.ALTERED, line, "as a return, but with no account; nothing is recorded");
      } else if (opened.isEmpty()) {
        reportUnopened(line, "with no account, and the log gives no key that opens the decision");
      }
      return opened;
    }
    String account = opener.inFull(line.account(), slot, entry);
    if (!opener.isFor(account, entry)) {
      toOtherAccounts.add(line);
      return Optional.empty();
    }
    Optional<Decision> opened = opener.byAccount(account, entry);
    if (opened.isEmpty()) {
      report(
          Finding.Type.UNBACKED,
          line,
          "but what the operator sealed in that slot cannot be opened");
    }
    return opened;
  }

  private static boolean isTransfer(Booking line, Decision decided) {
    return line.currency().equals(decided.currency()) && line.isFor(decided.amountMinor());
  }

  /** It must be less than the payment, and a fee by the bank's own mark or by its profile. */
  private boolean passesAsFee(Booking line, Decision decided) {
    boolean fee =
        line.isClearDebit()
            && line.currency().equals(decided.currency())
            && line.amountMinor() < decided.amountMinor()
            && (line.feeMinor() == line.amountMinor() || history.profile().passesAsFee(line));
    if (fee) {
      fees++;
      lines.replaceAll(its -> its.equals(line) ? its.as(Booking.Movement.FEE, its.flow()) : its);
      report(Finding.Type.FEE, line, "as the bank's fee");
    }
    return fee;
  }

  /** A small debit beside the payment's own is no repeat of it, and alters nothing in it. */
  private void reportOddDebit(Booking line, String difference) {
    Decision decided = decision;
    boolean beside =
        decided != null
            && line.isClearDebit()
            && line.amountMinor() < decided.amountMinor() / 2
            && (!debits.isEmpty() || rememberedTransfers(decided).findAny().isPresent());
    if (beside) {
      report(Finding.Type.POSSIBLE_FEE, line, "beside the payment itself, so it may be a fee");
    } else {
      report(Finding.Type.ALTERED, line, difference);
    }
  }

  private Stream<Booking> rememberedTransfers(Decision decided) {
    return remembered.stream()
        .filter(its -> its.movement().fits(decided.kind()) && isTransfer(its, decided));
  }

  private void checkTransfer(Booking line, Decision decided) {
    if (reportedAsRepeat(line)) {
      return;
    }
    // Of its own day, the statement in hand is the bank's latest word.
    Optional<LocalDate> otherDay =
        rememberedTransfers(decided)
            .flatMap(its -> its.day().stream())
            .filter(day -> line.day().filter(its -> !its.equals(day)).isPresent())
            .findFirst();
    if (otherDay.isPresent()) {
      report(Finding.Type.REPEATED, line, "and another statement has it on " + otherDay.get());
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
    } else if (mayRepeatAnUnseenDebit(line)) {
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

  private boolean mayRepeatAnUnseenDebit(Booking debit) {
    return sealedAt != null
        && !history.period().contains(sealedAt)
        && !history.isUnbroken(sealedAt, debit)
        && remembered.stream().noneMatch(debit::movesSameMoneyAs);
  }

  private void unconfirmed(long line, Decision payment, long recorded, String shown) {
    String detail =
        "the ledger says that %s came back, and the statements show %s"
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
