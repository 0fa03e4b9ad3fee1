package org.tallyway.reconcile;

import static java.util.Objects.requireNonNull;
import static org.tallyway.protocol.wire.InvalidException.require;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tallyway.csv.UnusableFileException;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.reconcile.Booking.Movement;
import org.tallyway.reconcile.CamtFacts.Amount;
import org.tallyway.runtime.text.Terminal;
import org.tallyway.runtime.xml.XmlWalk;

/**
 * A bank's camt.053 statement, camt.052 report or camt.054 notification, of any version. Only
 * booked entries count.
 */
final class Camt {
  private static final Pattern STATEMENT =
      Pattern.compile(
          "/Document/BkToCstmr(?=(Stmt|AcctRpt|Dbt))(?:Stmt\\w*/Stmt|AcctRpt\\w*/Rpt|DbtCdtNtfctn\\w*/Ntfctn)(?=/|$)");
  private static final String ENTRY = "/Ntry";
  private static final String DETAIL = ENTRY + "/NtryDtls/TxDtls";

  /** What differs when one statement is fetched twice. */
  private static final Set<String> OF_THE_COPY = Set.of("/CreDtTm", "/CpyDplctInd");

  private static final String BOOKED = "BOOK";
  private static final Set<String> NOT_BOOKED = Set.of("PDNG", "INFO", "FUTR");

  private final Consumer<Booking> bookings;
  private final Consumer<PassedRows.Row> passed;
  private final CamtDates dates = new CamtDates();
  private CamtBalances balances = new CamtBalances();
  private CamtSummary summary = new CamtSummary();
  private boolean hasStatement;
  private Statement.Form document = Statement.Form.STATEMENT;
  private final List<Statement> statements = new ArrayList<>();
  private final Set<Long> ended = new HashSet<>();
  private Fingerprint fingerprint = new Fingerprint();

  /** What the first reading found. It is empty during that one. */
  private final List<Statement> foreseen;

  private long number;
  private String ownAccount = "";
  private CamtFacts entry = new CamtFacts();
  private CamtFacts detail = new CamtFacts();
  private String status = BOOKED;
  private long details;

  /** The entry's first transfer waits, since only an entry's sole transfer may lack an amount. */
  private @Nullable CamtFacts first;

  /** What the entry's transfers add up to, debits negative; empty if they cannot be added. */
  private Optional<BigInteger> explained = Optional.of(BigInteger.ZERO);

  /** The charges that the entry's transfers state beside their amounts. */
  private BigInteger chargedApart = BigInteger.ZERO;

  /** By their place in the file, the entries that do not add up, or that undo a repeat or a fee. */
  private final BitSet doubtful;

  private int entries;
  private long lastLine;

  private Camt(
      Consumer<Booking> bookings,
      Consumer<PassedRows.Row> passed,
      BitSet doubtful,
      List<Statement> foreseen) {
    this.foreseen = foreseen;
    this.bookings = bookings;
    this.passed = passed;
    this.doubtful = doubtful;
  }

  /** It is read twice, since only the end of an entry or a statement shows what its lines are. */
  static Coverage read(Path file, Consumer<Booking> bookings, Consumer<PassedRows.Row> passed)
      throws IOException {
    var doubtful = new BitSet();
    var first = new Camt(_ -> {}, _ -> {}, doubtful, List.of());
    walk(file, first);
    return walk(file, new Camt(bookings, passed, doubtful, first.statements));
  }

  private static Coverage walk(Path file, Camt statement) throws IOException {
    try {
      XmlFile.read(file, statement::take);
      require(statement.hasStatement, "it is another kind of document");
    } catch (InvalidException unreadable) {
      throw new UnusableFileException(
          "the statement cannot be read: "
              + Terminal.printable(String.valueOf(unreadable.getMessage())),
          "Give a camt.052, camt.053 or camt.054 as the bank sent it, or a CSV file.");
    }
    if (statement.lacksPages()) {
      var fault =
          new InvalidException(
              "its page numbers or intermediate balances show that it has other pages, which were not checked; ask the bank for it in one piece, or put all the entries in one statement with neither");
      statement.accept(Booking.unreadable(statement.lastLine, "", fault));
      statement.noteStatement();
    }
    return statement.dates.coverage(
        statement.document, statement.statements.stream().distinct().toList());
  }

  private void take(XmlWalk.Element element) {
    Matcher statement = STATEMENT.matcher(element.path());
    if (!statement.lookingAt()) {
      dates.takeHeader(element.path(), element.text());
      return;
    }
    hasStatement = true;
    document =
        switch (statement.group(1)) {
          case "Stmt" -> Statement.Form.STATEMENT;
          case "AcctRpt" -> Statement.Form.REPORT;
          default -> Statement.Form.NOTIFICATION;
        };
    String path = element.path().substring(statement.end());
    if (!NOT_BOOKED.contains(status)) {
      dates.take(path, element.text());
    }
    if (!element.text().isBlank() && !OF_THE_COPY.contains(path)) {
      fingerprint.add(element.path() + " " + element.text());
    }
    balances.take(path, element);
    summary.take(path, element.text());
    switch (path) {
      case "" -> endStatement(element.line());
      case "/ElctrncSeqNb" ->
          number = element.text().matches("[0-9]{1,15}") ? Long.parseLong(element.text()) : 0;
      case "/Acct/Id/IBAN", "/Acct/Id/Othr/Id" -> ownAccount = element.text();
      case ENTRY + "/Sts", ENTRY + "/Sts/Cd", ENTRY + "/Sts/Prtry" ->
          status = element.text().isEmpty() ? status : element.text();
      case DETAIL -> endDetail(element.line());
      case ENTRY -> endEntry(element.line());
      case String _ when path.startsWith(DETAIL + "/") ->
          detail.take(path.substring(DETAIL.length() + 1), element);
      case String _ when path.startsWith(ENTRY + "/") ->
          entry.take(path.substring(ENTRY.length() + 1), element);
      default -> {}
    }
  }

  private void endStatement(long line) {
    lastLine = line;
    if (lacksPages()) {
      return; // The next page goes on with the same sums.
    }
    if (document != Statement.Form.NOTIFICATION
        && balances.contradictEntries(dates.beginsAtDaysStart())) {
      accept(
          Booking.gap(
              line, "the booked entries do not lead from the opening balance to the closing one"));
    } else if (summary.countsMore()) {
      accept(Booking.gap(line, "its summary counts more than its entries"));
    }
    noteStatement();
  }

  private Optional<Statement> inHand() {
    return statements.size() < foreseen.size()
        ? Optional.of(foreseen.get(statements.size()))
        : Optional.empty();
  }

  private void noteStatement() {
    Span days = dates.takeSpan(document).found(document != Statement.Form.NOTIFICATION, false);
    Span span =
        document == Statement.Form.STATEMENT
            ? balances.addTo(days, ownAccount, number)
            : balances.addAccountTo(days, ownAccount);
    fingerprint.add(span.account());
    statements.add(
        new Statement(
            fingerprint.id(),
            document,
            span,
            dates.takeHours(),
            fingerprint.samples(),
            false,
            false,
            0));
    ended.add(fingerprint.id());
    fingerprint = new Fingerprint();
    number = 0;
    balances = new CamtBalances();
    summary = new CamtSummary();
  }

  private boolean lacksPages() {
    return dates.lacksPages() || (balances.lackPages() && !dates.isOnePageOfSeveral());
  }

  private void endDetail(long line) {
    detail.line = line;
    if (++details == 1) {
      first = detail;
    } else {
      if (first != null) {
        bookPart(first);
        first = null;
      }
      bookPart(detail);
    }
    detail = new CamtFacts();
  }

  private void endEntry(long line) {
    entry.line = line;
    if (!NOT_BOOKED.contains(status)) {
      balances.add(entry);
    }
    if (details == 0) {
      book(entry);
    } else if (first != null) {
      first.standFor(entry);
      book(first);
    } else {
      bookRest();
      // An entry's words follow its transfers, and speak for them all.
      if (entry.flow() == Booking.Flow.UNSURE) {
        doubtful.set(entries);
      }
    }
    summary.addEntry(entry.direction, details);
    entries++;
    entry = new CamtFacts();
    first = null;
    status = BOOKED;
    details = 0;
    explained = Optional.of(BigInteger.ZERO);
    chargedApart = BigInteger.ZERO;
  }

  private void bookPart(CamtFacts part) {
    part.belongTo(entry);
    part.inDoubtfulEntry = doubtful.get(entries);
    book(part);
    Optional<BigInteger> moved =
        signed(part.booked, part)
            .or(() -> signed(part.exchanged, part))
            .or(() -> signed(part.instructed, part));
    explained = explained.flatMap(sum -> moved.map(sum::add));
    if (entry.booked != null && part.feeWithin().signum() == 0) {
      chargedApart = chargedApart.add(part.charges(entry.booked.currency()));
    }
  }

  /** Money that an entry moved and none of its transfers accounts for. */
  private void bookRest() {
    BigInteger rest =
        explained
            .flatMap(sum -> signed(entry.booked, entry).map(all -> all.subtract(sum)))
            .orElse(null);
    if (rest == null) {
      doubtful.set(entries);
      var fault = new InvalidException("the entry's transfers cannot be added up in its currency");
      accept(Booking.unreadable(entry.line, "", fault));
    } else if (rest.signum() != 0) {
      String currency = requireNonNull(entry.booked).currency();
      var facts = new CamtFacts();
      facts.line = entry.line;
      facts.words.append("the part of an entry that its details leave unexplained");
      facts.direction = rest.signum() < 0 ? CamtFacts.DEBIT : CamtFacts.CREDIT;
      facts.booked = Amount.of(rest.abs(), currency);
      facts.codedAsFee =
          rest.negate().equals(chargedApart) || rest.negate().equals(entry.charges(currency));
      if (facts.codedAsFee) {
        book(facts);
      } else {
        doubtful.set(entries);
        // Whichever way it went, it is no funding: a listed transfer may never have left.
        book(facts, _ -> Movement.UNSTATED);
      }
    }
  }

  private Optional<BigInteger> signed(@Nullable Amount amount, CamtFacts facts) {
    return amount == null || entry.booked == null
        ? Optional.empty()
        : amount
            .in(entry.booked.currency())
            .map(minor -> facts.direction.equals(CamtFacts.CREDIT) ? minor : minor.negate());
  }

  private void book(CamtFacts facts) {
    book(facts, CamtFacts::movement);
  }

  private void book(CamtFacts facts, Function<CamtFacts, Movement> reading) {
    String text = facts.words.toString().strip();
    try {
      require(
          status.equals(BOOKED) || NOT_BOOKED.contains(status),
          "the status \"" + status + "\" is not known to mean that it is booked");
      Movement movement = reading.apply(facts);
      Amount amount = facts.comparable();
      long fee = amount.equals(facts.booked) ? facts.feeWithin().longValue() : 0;
      String account = facts.otherAccount(ownAccount);
      var origin = new Origin(inHand().map(Statement::id).orElse(0L), facts.name, facts.time, 0);
      Optional<LocalDate> day = facts.day.or(() -> likelyDay(facts));
      day.filter(_ -> status.equals(BOOKED))
          .ifPresent(its -> fingerprint.sample(its, text + " " + facts.file));
      accept(
          new Booking(
              facts.line,
              text,
              movement,
              facts.flow(),
              Math.abs(amount.minor()) - fee,
              facts.codedAsFee ? Math.abs(amount.minor()) - fee : 0,
              amount.currency(),
              account.isEmpty() ? "" : Decision.canonicalAccount(account),
              day,
              facts.file.isEmpty() ? Mentions.fileIn(text) : facts.file,
              "",
              origin));
      if (fee > 0) {
        accept(
            new Booking(
                facts.line,
                text,
                Movement.FEE,
                Booking.Flow.OUT,
                fee,
                0,
                amount.currency(),
                "",
                day,
                "",
                "",
                origin));
      }
    } catch (InvalidException fault) {
      accept(Booking.unreadable(facts.line, text, fault));
    }
  }

  /**
   * For an entry with no booking date: its value date, if it is pending or its statement has that
   * day.
   */
  private Optional<LocalDate> likelyDay(CamtFacts facts) {
    if (NOT_BOOKED.contains(status)
        && facts.valueDay.isPresent()
        && facts.flow() == Booking.Flow.OUT) {
      return facts.valueDay;
    }
    return inHand()
        .map(Statement::span)
        .filter(Span::isDated)
        .map(span -> facts.valueDay.filter(span::contains).orElse(span.last()))
        .or(() -> facts.valueDay);
  }

  private void accept(Booking booking) {
    boolean isCopy = inHand().filter(its -> ended.contains(its.id())).isPresent();
    if (!NOT_BOOKED.contains(status) && !isCopy) {
      bookings.accept(booking);
    } else if (!isCopy) {
      passed.accept(new PassedRows.Row(booking, "", false));
    }
  }
}
