package org.tallyway.reconcile;

import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.store.KeyValue;

/**
 * Matches one bank's statement against the books and its earlier statements, in both directions.
 */
public final class Reconciliation {
  private static final int MAX_CREDITS_KEPT = 10_000;

  private final Genesis genesis;
  private final Opener opener;
  private final Books books;
  private final Profile profile;
  private final StatementMemory memory;
  private final Mentions mentions;
  private final SortedBookings bookings;
  private final SortedBookings perhapsCut;
  private final Consumer<Finding> findings;
  private final FileSums sums;
  private final Strays strays;
  private final UnexplainedLines unexplained;
  private final StandingFindings standing;
  private final Charges charges;
  private final PassedRows passed;
  private final List<Return> returns = new ArrayList<>();
  private final NavigableMap<SlotId, Strays.Payment> unsettled = new TreeMap<>();
  private final List<PaymentLines> withCredits = new ArrayList<>();
  private final Set<SlotId> namedAndNotShown = new HashSet<>();

  /** The files and batches that the statement debits, and the credits that name any. */
  private final Set<String> debitedFiles = new HashSet<>();

  private final List<Booking> creditsOfFiles = new ArrayList<>();

  /** Credits with no reference, by their accounts' tags, until they are seen to be no payee's. */
  private final Map<Hash, List<Booking>> credits = new LinkedHashMap<>();

  /** The days on which the statement's payments were sealed. */
  private Optional<Period> days = Optional.empty();

  /** The same for payments that are on it only as money that came back. */
  private Optional<Period> daysOfReturns = Optional.empty();

  private @Nullable PaymentLines current;
  private long matched;
  private long creditsKept;
  private boolean someLineIsUnreadable;
  private boolean someLineIsUndated;
  private boolean namesOtherBanksPayments;
  private boolean namesThisBanksPayments;
  private boolean isOfKnownAccount;

  public Reconciliation(
      Genesis genesis,
      BankKey key,
      Books books,
      Profile profile,
      StatementMemory memory,
      KeyValue scratch,
      Consumer<Finding> findings) {
    this.genesis = genesis;
    opener = new Opener(key, books);
    this.books = books;
    this.profile = profile;
    this.memory = memory;
    this.findings = findings;
    mentions = new Mentions(genesis);
    bookings = new SortedBookings(scratch, 0);
    perhapsCut = new SortedBookings(scratch, 1);
    strays = new Strays(books);
    unexplained = new UnexplainedLines(opener, memory);
    standing = new StandingFindings(genesis, opener, memory, findings);
    sums = new FileSums(mentions, opener, profile, memory, strays, unexplained, findings);
    charges = new Charges(genesis, opener, profile, strays, unexplained, findings);
    passed = new PassedRows(genesis, opener, this::slotsIn, strays, findings);
  }

  /** Takes a person's word that what stands under this reference or day is dealt with. */
  public void close(String name) {
    standing.close(name);
  }

  /** Those of these names under which nothing stood. */
  public List<String> notClosed() {
    return standing.notClosed();
  }

  public void passOver(PassedRows.Row row) {
    passed.add(row);
  }

  public void add(Booking booking) {
    List<SlotId> slots = slotsIn(booking);
    someLineIsUnreadable |= !booking.fault().isEmpty();
    if (booking.isClearDebit() && booking.namesFile()) {
      debitedFiles.add(booking.file());
    }
    if (booking.movement() == Booking.Movement.FEE) {
      charges.add(booking, slots.stream().findFirst());
    } else if (!slots.isEmpty()) {
      boolean runsOn =
          slots.size() > 1
              && !opener.agrees(slots.getFirst(), booking)
              && opener.agrees(slots.getLast(), booking);
      SlotId slot = runsOn ? slots.getLast() : slots.getFirst();
      addTo(CutReferences.mayBeCut(slot, books) ? perhapsCut : bookings, slot, booking);
    } else if (booking.isSum()) {
      sums.add(booking).forEach((slot, transfer) -> addTo(bookings, slot, transfer));
    } else {
      addUnreferenced(booking);
    }
  }

  /**
   * Checks all that was added, looks for what the statement lacks, and remembers it.
   *
   * @param from the first time of sealing that its reader asks about, if not the statement's own
   * @return the time whose payments were expected
   */
  public Period finish(Coverage coverage, Optional<Instant> from, Optional<Instant> to) {
    charges.finish();
    boolean listsAll = !someLineIsUnreadable && sums.areAllExplained();
    List<Span> spans =
        (from.isPresent() && to.isPresent()
                ? coverage.spansGiven(new Period(from.get(), to.get()))
                : coverage.spans())
            .stream().map(its -> its.found(listsAll, strays.haveADebit())).toList();
    List<Span> earlier = memory.spans();
    List<Statement> known = memory.statements();
    isOfKnownAccount =
        spans.stream()
            .map(Span::own)
            .filter(own -> !own.name().isEmpty())
            .anyMatch(
                own ->
                    known.stream()
                        .anyMatch(
                            its ->
                                !its.samples().isEmpty()
                                    && its.span().whole()
                                    && its.span().own().is(own)));
    Set<String> withOrigins =
        known.stream().map(its -> its.span().identity()).collect(Collectors.toSet());
    List<Span> bareSpans =
        earlier.stream().filter(span -> !withOrigins.contains(span.identity())).toList();
    var statements = new Statements(known, coverage.statements(), listsAll, bareSpans);
    var covered = new CoveredDays(earlier, spans, statements);
    var history =
        new History(
            profile,
            memory,
            statements,
            covered,
            new CoveredDays(earlier, List.of(), statements),
            bareSpans,
            strays,
            unexplained,
            standing,
            coverage.stated().orElse(Period.ALWAYS).between(from, to),
            coverage.listed(),
            !someLineIsUndated);
    keepStatements(statements, its -> !memory.has(its), false);
    passed.check(history, slot -> bookings.has(slot) || perhapsCut.has(slot));
    checkBookings(history);
    memory.write();
    returns.addAll(standing.check(history));
    covered
        .gaps()
        .forEach(gap -> findings.accept(new Finding(Finding.Type.GAP, null, null, null, gap)));
    Period period =
        covered.withoutStatements().stream()
            .map(quiet -> quiet.in(profile.zone()))
            .reduce(
                coverage.expected(days.or(() -> daysOfReturns)).orElse(Period.ALWAYS),
                Period::spanning)
            .between(from, to);
    new UnlistedPayments(
            genesis,
            opener,
            history,
            slot -> bookings.has(slot) && !namedAndNotShown.contains(slot),
            findings)
        .check(period);
    keepStatements(statements, _ -> true, !isOtherBanks());
    memory.commit(spans.stream().filter(span -> isWorthKeeping(span, coverage)).toList());
    return period;
  }

  /** The money that has surely come back, where the ledger has less. */
  public List<Return> returns() {
    return List.copyOf(returns);
  }

  /**
   * The payments that are cleanly booked, and for which the ledger still awaits the bank's answer.
   * There are none if a line is unreadable, since it may be a return.
   */
  public NavigableSet<SlotId> unsettled() {
    return someLineIsUnreadable ? new TreeSet<>() : unsettled.navigableKeySet();
  }

  /** False if its payments have no dates, so that a later repeat of one would not show. */
  public boolean canBeRemembered() {
    return !someLineIsUndated;
  }

  /** A statement is noted before its lines, and counts as listing its days only after them. */
  private void keepStatements(
      Statements statements, Predicate<Statement> wanted, boolean withAllLines) {
    statements
        .all()
        .filter(its -> statements.isInHand(its) && !someLineIsUndated)
        .filter(wanted)
        .forEach(
            its ->
                memory.keepStatement(
                    its.found(withAllLines, its.reading()),
                    strays.of(its),
                    withAllLines ? unexplained.of(its) : List.of()));
  }

  public long matched() {
    return matched;
  }

  /** Days count only if their bookings are remembered, and the statement is this bank's. */
  private boolean isWorthKeeping(Span span, Coverage coverage) {
    boolean onlyNamed = coverage.spans().isEmpty();
    return span.isDated()
        && !someLineIsUnreadable
        && !someLineIsUndated
        && !isOtherBanks()
        && !(onlyNamed && span.first().plusDays(Coverage.MOST_QUIET_DAYS).isBefore(span.last()));
  }

  /** A file that was given for the wrong bank must leave no trace. */
  private boolean isOtherBanks() {
    return namesOtherBanksPayments && !namesThisBanksPayments && !isOfKnownAccount;
  }

  private void addTo(SortedBookings sorted, SlotId slot, Booking booking) {
    someLineIsUndated |= booking.fault().isEmpty() && booking.day().isEmpty();
    sorted.add(slot, booking);
    if (booking.isClearDebit()) {
      charges.addPayment(booking);
    }
  }

  private void addUnreferenced(Booking booking) {
    strays.add(booking);
    if (!booking.fault().isEmpty()) {
      findings.accept(
          new Finding(Finding.Type.UNREADABLE, null, booking.line(), null, booking.fault()));
    } else if (booking.movement() == Booking.Movement.RETURN) {
      unreferenced(Finding.Type.RETURNED, booking, "is a return, with");
    } else if (booking.movement() != Booking.Movement.CREDIT) {
      unreferenced(Finding.Type.UNBACKED, booking, "has");
    } else if (booking.namesFile() && creditsOfFiles.size() < MAX_CREDITS_KEPT) {
      creditsOfFiles.add(booking);
    } else {
      addCredit(booking);
    }
  }

  private void addCreditOfFile(Booking credit) {
    if (!Mentions.fileIn(credit.file()).isEmpty()
        || debitedFiles.contains(credit.file())
        || memory.hasTransfersIn(credit.file())) {
      unreferenced(
          Finding.Type.RETURNED, credit, "came back from the file " + credit.file() + ", with");
    } else {
      addCredit(credit);
    }
  }

  private void addCredit(Booking booking) {
    if (booking.account().isEmpty() && BankWords.tellOfReturn(booking.text())) {
      // Words never pass a line. Here nothing else could show that it is a payee's money.
      unreferenced(Finding.Type.UNCHECKED, booking, "may be a return, with no account and");
    } else if (booking.account().isEmpty()) {
      unreferenced(Finding.Type.CREDIT, booking, "has");
    } else if (creditsKept++ < MAX_CREDITS_KEPT) {
      credits
          .computeIfAbsent(
              opener.tagOf(PayeeAccounts.shortest(booking.account())), _ -> new ArrayList<>())
          .add(booking);
    } else {
      judgeCredit(booking, isFromKnownPayee(booking));
    }
  }

  private boolean isFromKnownPayee(Booking credit) {
    return Stream.of(
            credit.account(),
            PayeeAccounts.numberOf(credit.account()),
            PayeeAccounts.shortest(credit.account()))
        .map(opener::tagOf)
        .anyMatch(tag -> memory.wasPayeeBy(tag, lastDayToBePaid(credit)));
  }

  /** One that tells of a return may be that of a payment whose statement was never read. */
  private static LocalDate lastDayToBePaid(Booking credit) {
    return credit.day().filter(_ -> !BankWords.tellOfReturn(credit.text())).orElse(LocalDate.MAX);
  }

  private void judgeCredit(Booking credit, boolean isFromPayee) {
    if (isFromPayee) {
      unreferenced(Finding.Type.RETURNED, credit, "came from an account that was paid, with");
    } else if (BankWords.tellOfReturn(credit.text())
        && memory.wasPaid(credit.amountMinor(), credit.currency())) {
      unreferenced(Finding.Type.UNCHECKED, credit, "may be a return, with a payment's amount and");
    } else {
      unreferenced(Finding.Type.CREDIT, credit, "has");
    }
  }

  private void unreferenced(Finding.Type type, Booking booking, String verb) {
    String detail =
        "%s %s no reference of this deployment: \"%s\""
            .formatted(booking.describe(), verb, Booking.shortened(booking.text()));
    findings.accept(new Finding(type, null, booking.line(), null, detail));
    if (type.severity == Finding.Severity.MISMATCH) {
      unexplained.add(booking);
    } else if (type.severity == Finding.Severity.UNDECIDED) {
      unexplained.addUndecided(booking);
    } else {
      unexplained.addFunding(booking);
    }
  }

  private void checkBookings(History history) {
    creditsOfFiles.forEach(this::addCreditOfFile);
    var cut = new CutReferences(genesis, opener, history, findings, bookings);
    perhapsCut.forEach(cut::add);
    cut.finish();
    bookings.forEach(
        (slot, booking) -> {
          if (current == null || !current.slot().equals(slot)) {
            finishPayment();
            current = new PaymentLines(slot, slot.reference(genesis), opener, history, findings);
          }
          current.add(booking);
        });
    finishPayment();
    strays.recall(memory, history.statements());
    for (PaymentLines payment : withCredits) {
      payment
          .weighCredits()
          .ifPresent(back -> returns.add(Return.onStatement(payment.slot(), back)));
      matched += payment.matched();
    }
    unsettled.values().removeIf(payment -> strays.thatMayBeOf(payment).isPresent());
    credits
        .values()
        .forEach(lines -> lines.forEach(line -> judgeCredit(line, isFromKnownPayee(line))));
  }

  private void finishPayment() {
    PaymentLines payment = current;
    if (payment == null) {
      return;
    }
    payment.finish();
    payment.cleanlyBookedAndUnsettled().ifPresent(its -> unsettled.put(payment.slot(), its));
    if (payment.hasCreditsToWeigh()) {
      withCredits.add(payment);
    } else {
      matched += payment.matched();
    }
    namesOtherBanksPayments =
        namesOtherBanksPayments
            || (!payment.wentToThisBank() && books.executedAtAnyBank(payment.slot()).isPresent());
    namesThisBanksPayments |= payment.wentToThisBank();
    if (payment.showsNothing()) {
      namedAndNotShown.add(payment.slot());
    }
    payment.decision().ifPresent(its -> memory.keepAmount(its.amountMinor(), its.currency()));
    payment.payee().forEach(tag -> notePayee(tag, firstDayOf(payment)));
    Optional<Period> day = payment.sealedAt().map(Period::dayOf);
    if (payment.hasTransfer()) {
      days = Period.spanning(days, day);
    } else {
      daysOfReturns = Period.spanning(daysOfReturns, day);
    }
  }

  /** The first on which any of it can be booked. The bank's day may lag behind the seal's. */
  private LocalDate firstDayOf(PaymentLines payment) {
    LocalDate eve =
        payment.sealedAt().map(at -> profile.dayOf(at).minusDays(1)).orElse(LocalDate.MIN);
    return payment.tally().all().stream()
        .flatMap(its -> its.booking().day().stream())
        .filter(eve::isAfter)
        .min(LocalDate::compareTo)
        .orElse(eve);
  }

  private void notePayee(Hash tag, LocalDate since) {
    memory.keepPayee(tag, since);
    List<Booking> lines = credits.get(tag);
    if (lines != null) {
      Predicate<Booking> mayBeReturn = credit -> !since.isAfter(lastDayToBePaid(credit));
      lines.stream().filter(mayBeReturn).forEach(credit -> judgeCredit(credit, true));
      lines.removeIf(mayBeReturn);
    }
  }

  private List<SlotId> slotsIn(Booking booking) {
    return mentions.in(booking.text()).stream().filter(this::isInALane).toList();
  }

  private boolean isInALane(SlotId slot) {
    return slot.lane() < genesis.lanes() || slot.lane() < books.lanes();
  }
}
