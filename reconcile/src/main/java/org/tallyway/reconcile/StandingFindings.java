package org.tallyway.reconcile;

import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tallyway.ledgerapi.HandOvers;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.Fate;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.text.Money;

/**
 * Names in every run what is still wrong on any statement, until a statement puts it right or a
 * person closes it. The memory only lists where to look, and each run judges the lines anew.
 */
final class StandingFindings {
  private final Genesis genesis;
  private final Opener opener;
  private final StatementMemory memory;
  private final Consumer<Finding> findings;
  private final Set<SlotId> watched = new TreeSet<>();

  /** The watched payments that the file in hand names. The memory may not keep their lines. */
  private final Map<SlotId, PaymentLines> inHand = new TreeMap<>();

  /** See {@link StatementMemory#changesOf}, which lacks this run's. */
  private final Map<String, Long> changes = new TreeMap<>();

  private final Map<SlotId, LocalDate> failures = new TreeMap<>();
  private final Set<String> toClose = new TreeSet<>();
  private final Set<String> closed = new HashSet<>();

  StandingFindings(
      Genesis genesis, Opener opener, StatementMemory memory, Consumer<Finding> findings) {
    this.genesis = genesis;
    this.opener = opener;
    this.memory = memory;
    this.findings = findings;
    memory.forEachWatched(watched::add);
  }

  /** Takes a payment's reference, or the day of a gap or of lines that have no payment. */
  void close(String name) {
    toClose.add(name);
  }

  List<String> notClosed() {
    return toClose.stream().filter(name -> !closed.contains(name)).toList();
  }

  /** Takes a row that says that a payment failed. Call it before {@link #add}. */
  void addFailure(SlotId slot, LocalDate day) {
    LocalDate latest = failureOf(slot).filter(day::isBefore).orElse(day);
    failures.put(slot, latest);
    memory.keepFailure(slot, latest);
    watchIfListed(slot);
  }

  private Optional<LocalDate> failureOf(SlotId slot) {
    return Optional.ofNullable(failures.get(slot)).or(() -> memory.failureOf(slot));
  }

  /** A failure on a debit's own day replaces it, and one on an earlier day is a first try. */
  private Optional<LocalDate> failureAfter(Tally tally, SlotId slot) {
    List<Booking> debits =
        tally.counted().map(Tally.Booked::booking).filter(its -> !its.cameBack()).toList();
    return failureOf(slot)
        .filter(_ -> !debits.isEmpty())
        .filter(day -> debits.stream().allMatch(its -> its.day().filter(day::isAfter).isPresent()));
  }

  /** Takes each payment in hand before its lines are kept, so that no crash parts the two. */
  void add(PaymentLines payment) {
    boolean isPlain = payment.isPlain() && failureOf(payment.slot()).isEmpty();
    if ((!isPlain && watched.add(payment.slot())) || payment.mayYetBeRejected()) {
      memory.watch(payment.slot());
    }
    if (watched.contains(payment.slot())) {
      inHand.put(payment.slot(), payment);
    }
  }

  /** Call it after all other checks of lines. Gives the returns that are only now proved. */
  List<Return> check(History history) {
    for (int lane = 0; lane < opener.books().lanes(); lane++) {
      memory.keepCursor(
          lane,
          opener.books().forEachChangeOfReturns(lane, memory.cursorOf(lane), this::takeChange));
    }
    var returns = new ArrayList<Return>();
    watched.forEach(slot -> checkPayment(slot, history).ifPresent(returns::add));
    for (UnexplainedLines.Line line : history.unexplained().standing(history.statements())) {
      String day = line.day().toString();
      if (!isClosed(day, line.shown()) && !line.isInHand()) {
        report(line.type(), day, null, null, line.shown());
      }
    }
    history
        .days()
        .earlierGaps()
        .forEach(gap -> report(Finding.Type.GAP, gap.day().toString(), null, null, gap.shown()));
    return returns;
  }

  /** Takes an earlier statement's payment, of which the ledger may have changed its mind. */
  void review(SlotId slot, History history) {
    if (watched.add(slot)) {
      memory.watch(slot);
      var _ = checkPayment(slot, history);
    }
  }

  private void watchIfListed(SlotId slot) {
    if (!memory.bookingsOf(slot).isEmpty() && watched.add(slot)) {
      memory.watch(slot);
    }
  }

  private void takeChange(SlotId slot) {
    watchIfListed(slot);
    if (watched.contains(slot)) {
      String reference = slot.reference(genesis);
      changes.put(reference, changesOf(reference) + 1);
      memory.keepChanges(reference, changesOf(reference));
    }
  }

  private long changesOf(String name) {
    return changes.computeIfAbsent(name, memory::changesOf);
  }

  private Optional<Return> checkPayment(SlotId slot, History history) {
    Books books = opener.books();
    Optional<PaymentLines> named = Optional.ofNullable(inHand.get(slot));
    Tally tally = named.map(PaymentLines::tally).orElseGet(() -> history.tally(List.of(), slot));
    String reference = slot.reference(genesis);
    String booked =
        tally.all().stream()
            .filter(its -> !its.isWithdrawn())
            .map(Tally.Booked::booking)
            .map(Booking::facts)
            .sorted(Comparator.reverseOrder())
            .collect(Collectors.joining(", ", "the statements show ", ""));
    Decision decision =
        named.flatMap(PaymentLines::decision).or(() -> opener.byLoggedKey(slot)).orElse(null);
    HandOvers.Item claim =
        books.handOver(slot).or(() -> books.executedAtAnyBank(slot)).orElse(null);
    if (decision == null
        || claim == null
        || !(books.logged(slot) instanceof Books.Logged.Sealed(var _, var sealedAt))) {
      if (named.isEmpty()) {
        report(Finding.Type.UNCHECKED, reference, reference, null, booked);
      }
      return Optional.empty();
    }
    Optional<LocalDate> failed = failureAfter(tally, slot).filter(_ -> !claim.returned());
    String shown =
        booked
            + failed.map(", and that it failed on %s"::formatted).orElse("")
            + inLedger(claim, decision);
    var verdict = new Verdict(reference, decision, sealedAt, tally, history);
    Optional<Finding.Type> fault =
        verdict.faultAgainst(claim).or(() -> failed.map(_ -> Finding.Type.UNCHECKED));
    boolean stands = fault.isPresent() && !isClosed(reference, shown);
    if (stands && named.filter(lines -> lines.hasReportedAsMuchAs(fault.get())).isEmpty()) {
      report(fault.get(), reference, reference, decision.id(), shown);
    }
    // A later listing may yet take back the credit that undid a repeat.
    if (fault.isEmpty()
        && claim.fate().isPresent()
        && history.isKept()
        && verdict.transfers().size() <= 1) {
      memory.unwatch(slot);
    }
    return named.isPresent() || !stands || claim.fate().equals(Optional.of(Fate.REJECTED))
        ? Optional.empty()
        : verdict.returnBeyond(claim).map(extent -> Return.onStatement(slot, extent));
  }

  private static String inLedger(HandOvers.Item claim, Decision decision) {
    if (claim.fate().equals(Optional.of(Fate.REJECTED))) {
      return ", and the ledger has it as rejected";
    }
    long back = claim.returned() ? decision.amountMinor() : claim.returnedMinor();
    return back == 0
        ? ""
        : ", and the ledger has a return of " + Money.words(back, decision.currency());
  }

  private void report(
      Finding.Type type,
      String name,
      @Nullable String reference,
      @Nullable String id,
      String shown) {
    if (!isClosed(name, shown)) {
      String detail = "%s. Once that is dealt with, give --close %s".formatted(shown, name);
      findings.accept(new Finding(type, reference, null, id, detail));
    }
  }

  /**
   * A person closes just what was shown, so one more booking opens it again. So does a return that
   * was undone and recorded anew, though it reads the same.
   */
  private boolean isClosed(String name, String shown) {
    String since = changesOf(name) == 0 ? "" : " " + changesOf(name);
    Hash facts = Sha256.of((name + " " + shown + since).getBytes(StandardCharsets.UTF_8));
    if (toClose.contains(name)) {
      closed.add(name);
      memory.keepClosed(facts);
    }
    return toClose.contains(name) || memory.isClosed(facts);
  }
}
