package org.tallyway.reconcile;

import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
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

  /** The lines that cannot be compared with the decision, each with why. */
  private final List<Map.Entry<Booking, String>> unopened = new ArrayList<>();

  /** Null until {@link #finish}, and if no line opens the decision. */
  private @Nullable Verdict verdict;

  private HandOvers.@Nullable Item claim;
  private @Nullable Decision decision;

  private @Nullable Instant sealedAt;

  /** For each statement in hand, its first line that debits the payment. */
  private final Map<Long, Long> firstTransferLines = new HashMap<>();

  private final Set<Finding.Type> reported = EnumSet.noneOf(Finding.Type.class);
  private long matched;
  private long lineCount;
  private long fees;
  private int bookingCount;
  private boolean wentElsewhere;
  private boolean withdrawn;

  /** Whether some line could not be weighed, and so may contradict the others. */
  private boolean incomplete;

  PaymentLines(
      SlotId slot, String reference, Opener opener, History history, Consumer<Finding> findings) {
    this.slot = slot;
    this.reference = reference;
    books = opener.books();
    this.opener = opener;
    this.history = history;
    this.findings = findings.andThen(finding -> reported.add(finding.finding()));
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

  Optional<Decision> decision() {
    return Optional.ofNullable(decision);
  }

  Tally tally() {
    return history.tally(lines, slot);
  }

  /** Whether no statement, nor the ledger, shows more of it than its one transfer. */
  boolean isPlain() {
    return lines.isEmpty()
        || (bookingCount <= 1
            && debits.size() + unopened.size() + fees == lines.size()
            && !wentElsewhere
            && !hasCreditsToWeigh());
  }

  /** A repeat is named beside whatever else is wrong. */
  boolean hasReportedAsMuchAs(Finding.Type type) {
    return (type == Finding.Type.REPEATED || type == Finding.Type.POSSIBLE_REPEAT)
        ? reported.contains(type) || reported.contains(Finding.Type.REPEATED)
        : reported.stream().anyMatch(its -> its.severity.compareTo(type.severity) >= 0);
  }

  /** The tags of the account that it paid, in each spelling. */
  List<Hash> payee() {
    return decision == null || !decision.kind().paysWorker()
        ? List.of()
        : Stream.concat(
                PayeeAccounts.spellingsOf(decision).stream(),
                Stream.of(PayeeAccounts.shortest(decision.account())))
            .distinct()
            .map(opener::tagOf)
            .toList();
  }

  boolean mayYetBeRejected() {
    return claim().filter(its -> its.fate().isEmpty()).isPresent();
  }

  boolean wentToThisBank() {
    return claim != null;
  }

  /** Whether the transfer itself is among the lines, and not only money that came back or a fee. */
  boolean hasTransfer() {
    return !firstTransferLines.isEmpty() || credits.size() + fees < lineCount;
  }

  /**
   * The payment, if the ledger still waits for the bank, and all that any statement shows is one
   * clear debit of just what was decided, to its account. Call it after {@link #finish}.
   */
  Optional<Strays.Payment> cleanlyBookedAndUnsettled() {
    Decision decided = decision;
    if (incomplete
        || verdict == null
        || decided == null
        || claim().flatMap(HandOvers.Item::fate).isPresent()) {
      return Optional.empty();
    }
    return verdict
        .debitedOnce()
        .filter(
            _ -> debits.stream().anyMatch(its -> PayeeAccounts.isWhole(its.account(), decided)));
  }

  /** Whether its lines are only fees, or bookings that a later statement has taken back. */
  boolean showsNothing() {
    return fees == lineCount || withdrawn;
  }

  void add(Booking line) {
    if (++lineCount > MAX_LINES) {
      incomplete = true;
      report(Finding.Type.REPEATED, line, "after " + MAX_LINES + " lines with that reference");
      return;
    }
    int elsewhere = toOtherAccounts.size();
    Decision opened = open(line).orElse(null);
    boolean isAnothers = toOtherAccounts.size() > elsewhere;
    if (claim != null && line.fault().isEmpty()) {
      boolean unweighed =
          line.cameBack() ? opened == null && line.flow() != Booking.Flow.OUT : isAnothers;
      Booking.Flow doubt = line.cameBack() ? Booking.Flow.UNSURE : Booking.Flow.ELSEWHERE;
      lines.add(unweighed ? line.as(line.movement(), doubt) : line);
    }
    if (claim == null || isAnothers || !line.fault().isEmpty()) {
      history.strays().add(line); // Its reference may be another payment's, mangled.
    }
    if (claim == null && line.fault().isEmpty()) {
      history.unexplained().add(line);
    }
    if (opened == null) {
      incomplete = true;
      return;
    }
    decision = opened;
    if (line.movement().fits(opened.kind())) {
      if (line.isTransferOf(opened)) {
        debits.add(line);
      } else if (!passesAsFee(line, opened)) {
        otherDebits.add(line);
      }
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

  /** Compares the debits, and remembers all lines. Call it after the last. */
  void finish() {
    List<Booking> all = history.linesWith(lines, slot);
    var tally = new Tally(all, history.statements());
    if (decision != null && sealedAt != null) {
      verdict = new Verdict(reference, decision, sealedAt, tally, history);
    }
    bookingCount = tally.all().size();
    wentElsewhere = all.stream().anyMatch(line -> line.flow() == Booking.Flow.ELSEWHERE);
    withdrawn = !tally.all().isEmpty() && tally.all().stream().allMatch(Tally.Booked::isWithdrawn);
    for (Map.Entry<Booking, String> line : unopened) {
      // A repeat shows without the decision.
      if (line.getKey().cameBack() || !reportedAsRepeat(line.getKey(), tally)) {
        report(Finding.Type.UNCHECKED, line.getKey(), line.getValue());
      }
    }
    toOtherAccounts.forEach(
        line -> reportOddDebit(line, "but the decision is for another account"));
    if (decision != null) {
      Decision decided = decision;
      debits.stream()
          .filter(line -> !reportedAsRepeat(line, tally) && !withdrawn)
          .forEach(line -> checkTransfer(line, decided));
      otherDebits.forEach(
          line -> reportOddDebit(line, "but the decision is for " + amountOf(decided)));
    }
    history.standing().add(this);
    if (history.isKept() && !lines.isEmpty()) {
      history.memory().keep(slot, all);
    }
  }

  /** Whether a statement or the ledger says that money came back. */
  boolean hasCreditsToWeigh() {
    return verdict != null
        && (!credits.isEmpty()
            || verdict.returnedMinor(false).orElse(0) > 0
            || claim().filter(its -> its.returned() || its.returnedMinor() > 0).isPresent());
  }

  /**
   * Gives what came back, if that is sure and new to the ledger. Call it once all strays are known.
   */
  Optional<Return.Extent> weighCredits() {
    Decision payment = decision;
    Verdict shown = verdict;
    if (payment == null || shown == null || !payment.kind().paysWorker()) {
      return Optional.empty();
    }
    long paid = payment.amountMinor();
    long recorded = claim().map(item -> item.returned() ? paid : item.returnedMinor()).orElse(0L);
    boolean debitedElsewhere =
        !debits.isEmpty() && mayRepeatAnUnseenDebit(debits.getFirst()) && !shown.provesReturn();
    OptionalLong sure = incomplete ? OptionalLong.empty() : shown.returnedMinor(debitedElsewhere);
    if (credits.isEmpty()) {
      if (recorded > sure.orElse(0) && !debits.isEmpty()) {
        unconfirmed(debits.getFirst().line(), payment, recorded, "less or none of that");
      } else if (sure.orElse(0) > recorded && shown.provesReturn()) {
        debits.forEach(
            line ->
                report(
                    Finding.Type.ALTERED, line, "and another statement shows money coming back"));
        return judge(payment, sure.orElse(0), recorded, shown);
      }
    } else if (sure.isPresent()) {
      return judge(payment, sure.getAsLong(), recorded, shown);
    } else if (recorded == paid && isOneWholeCredit(paid)) {
      matched++;
    } else {
      reportCredits(
          Finding.Type.ALTERED,
          "as money coming back, but its amount or direction does not show a return, so nothing is recorded");
    }
    return Optional.empty();
  }

  private boolean isOneWholeCredit(long paid) {
    return credits.size() == 1
        && credits.getFirst().isFor(paid)
        && credits.getFirst().flow() != Booking.Flow.OUT;
  }

  private Optional<Return.Extent> judge(
      Decision payment, long shown, long recorded, Verdict proof) {
    long paid = payment.amountMinor();
    String part =
        "so %s of %s came back"
            .formatted(Money.words(shown, payment.currency()), amountOf(payment));
    if (shown == 0) {
      reportCredits(
          Finding.Type.ALTERED, "as a credit that may only undo a repeat, so nothing is recorded");
    } else if (shown > recorded) {
      Return.Extent extent = proof.extentOf(shown);
      if (proof.provesReturn()) {
        reportCredits(Finding.Type.ALTERED, shown == paid ? "so the payment came back" : part);
        return Optional.of(extent);
      }
      reportCredits(
          Finding.Type.ALTERED,
          "as money coming back, but %s, so nothing is recorded. If the bank confirms that the worker lacks the money, run `%s`"
              .formatted(
                  proof
                      .dayToReadAgain()
                      .map(
                          "too little is known until the statements from %s on are reconciled again"
                              ::formatted)
                      .orElse(
                          "the statements do not prove that it is this payment, and no repeat or correction"),
                  Finding.commandToRecord(reference, extent)));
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

  private boolean passesAsFee(Booking line, Decision decided) {
    boolean fee = history.profile().isFeeFor(decided, line);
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
            && line.mayBeFeeFor(decided)
            && verdict != null
            && !verdict.transfers().isEmpty();
    if (beside) {
      report(Finding.Type.POSSIBLE_FEE, line, "beside the payment itself, so it may be a fee");
    } else {
      report(Finding.Type.ALTERED, line, difference);
    }
  }

  private void checkTransfer(Booking line, Decision decided) {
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

  private void reportUnopened(Booking line, String why) {
    unopened.add(Map.entry(line, why));
  }

  private boolean reportedAsRepeat(Booking line, Tally tally) {
    long statement = line.origin().statement();
    Long first = firstTransferLines.putIfAbsent(statement, line.line());
    if (first != null) {
      report(Finding.Type.REPEATED, line, "as line " + first + " was already");
      return true;
    }
    List<Tally.Booked> equal =
        tally.counted().filter(its -> its.booking().movesSameMoneyAs(line)).toList();
    Booking other =
        equal.stream()
            .filter(its -> !its.isOn(statement))
            .map(Tally.Booked::booking)
            .findFirst()
            .orElse(null);
    if (other == null || equal.size() == 1) {
      return false;
    }
    String where = "and another statement has it" + other.day().map(" on %s"::formatted).orElse("");
    if (equal.stream().filter(Tally.Booked::isSure).count() > 1) {
      report(Finding.Type.REPEATED, line, where);
    } else {
      report(
          Finding.Type.POSSIBLE_REPEAT,
          line,
          where
              + ", which may be the same booking or a second"
              + (other.origin().equals(Origin.UNKNOWN)
                  ? ". Reconcile that day's statements and advices again to tell"
                  : ""));
    }
    return true;
  }

  private boolean mayRepeatAnUnseenDebit(Booking debit) {
    Instant sealed = sealedAt;
    return sealed != null
        && !history.period().contains(sealed)
        && !history.isUnbroken(sealed, debit)
        && (verdict == null
            || verdict.transfers().stream().mapToInt(its -> its.lines().size()).sum()
                <= debits.size());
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
