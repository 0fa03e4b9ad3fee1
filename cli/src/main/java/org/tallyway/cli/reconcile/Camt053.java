package org.tallyway.cli.reconcile;

import static java.util.Objects.requireNonNull;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.csv.Amounts;
import org.tallyway.cli.csv.DecimalMark;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Money;
import org.tallyway.cli.shell.Terminal;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.xml.XmlWalk;

/** A bank's statement as a camt.053, of any version. Only booked entries count. */
final class Camt053 {
  private static final String NAMESPACE = "urn:iso:std:iso:20022:tech:xsd:camt.053.";
  private static final String STATEMENT = "/Document/BkToCstmrStmt/Stmt";
  private static final String ENTRY = STATEMENT + "/Ntry";
  private static final String DETAIL = ENTRY + "/NtryDtls/TxDtls";
  private static final int MAX_WORDS_CHARS = 8192;

  private record Amount(String text, String currency) {
    long minor() {
      return new Amounts(Optional.of(DecimalMark.POINT), false).major(text, currency);
    }
  }

  /** What is said of an entry, or of one transfer within it. */
  private static final class Facts {
    private final StringBuilder words = new StringBuilder();
    private long line;
    private @Nullable Amount booked;
    private @Nullable Amount instructed;
    private @Nullable Amount exchanged;
    private String direction = "";

    /**
     * The entry's direction, if this is its sole transfer. A return may keep the original's own.
     */
    private String moved = "";

    private String creditor = "";
    private String debtor = "";

    void take(String path, XmlWalk.Element element) {
      String text = element.text();
      var amount = new Amount(text, element.attributes().getOrDefault("Ccy", ""));
      switch (path) {
        case "Amt" -> booked = amount;
        case "AmtDtls/TxAmt/Amt" -> booked = booked == null ? amount : booked;
        case "AmtDtls/InstdAmt/Amt" -> instructed = amount;
        case "AmtDtls/CntrValAmt/Amt" -> exchanged = amount;
        case "CdtDbtInd" -> direction = text;
        case "RltdPties/CdtrAcct/Id/IBAN", "RltdPties/CdtrAcct/Id/Othr/Id" -> creditor = text;
        case "RltdPties/DbtrAcct/Id/IBAN", "RltdPties/DbtrAcct/Id/Othr/Id" -> debtor = text;
        case "Refs/EndToEndId", "RmtInf/Ustrd", "AddtlTxInf", "AddtlNtryInf", "NtryRef" ->
            words.append(words.length() < MAX_WORDS_CHARS ? text + " " : "");
        default -> {}
      }
    }
  }

  private final Consumer<Booking> bookings;
  private Optional<Period> period = Optional.empty();
  private String periodStart = "";
  private Facts entry = new Facts();
  private Facts detail = new Facts();
  private boolean pending;
  private long details;

  /** The entry's first transfer waits, since only an entry's sole transfer may lack an amount. */
  private @Nullable Facts first;

  /** What the entry's transfers add up to, debits negative; empty if they cannot be added. */
  private Optional<BigInteger> explained = Optional.of(BigInteger.ZERO);

  private Camt053(Consumer<Booking> bookings) {
    this.bookings = bookings;
  }

  /** Gives the period that the statement says it covers, if it does. */
  static Optional<Period> read(Path file, Consumer<Booking> bookings) throws IOException {
    var statement = new Camt053(bookings);
    try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
      XmlWalk.read(in, NAMESPACE, statement::take);
    } catch (InvalidException unreadable) {
      throw new Failure(
          Exit.USAGE,
          "the statement cannot be read: "
              + Terminal.printable(String.valueOf(unreadable.getMessage())),
          "Give a camt.053 as the bank sent it, or a CSV file.");
    }
    return statement.period;
  }

  private void take(XmlWalk.Element element) {
    switch (element.path()) {
      case STATEMENT + "/FrToDt/FrDtTm" -> periodStart = element.text();
      case STATEMENT + "/FrToDt/ToDtTm" -> {
        // Banks write the last second that is covered.
        var stated =
            new Period(Period.start(periodStart), Period.end(element.text()).plusSeconds(1));
        period = Optional.of(period.map(stated::spanning).orElse(stated));
      }
      case ENTRY + "/Sts", ENTRY + "/Sts/Cd" ->
          pending |= Set.of("PDNG", "INFO", "FUTR").contains(element.text());
      case DETAIL -> endDetail(element.line());
      case ENTRY -> endEntry(element.line());
      default ->
          element
              .below(DETAIL)
              .ifPresentOrElse(
                  path -> detail.take(path, element),
                  () -> element.below(ENTRY).ifPresent(path -> entry.take(path, element)));
    }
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
    detail = new Facts();
  }

  private void endEntry(long line) {
    entry.line = line;
    if (details == 0) {
      book(entry);
    } else if (first != null) {
      // The entry is what moved the money, whatever its one detail says.
      first.booked = entry.booked;
      first.moved = entry.direction;
      first.words.append(entry.words);
      book(first);
    } else {
      bookRest();
    }
    entry = new Facts();
    first = null;
    pending = false;
    details = 0;
    explained = Optional.of(BigInteger.ZERO);
  }

  private void bookPart(Facts part) {
    book(part);
    Optional<BigInteger> moved =
        signed(part.booked, part)
            .or(() -> signed(part.exchanged, part))
            .or(() -> signed(part.instructed, part));
    explained = explained.flatMap(sum -> moved.map(sum::add));
  }

  /** Money that an entry moved and none of its transfers accounts for. */
  private void bookRest() {
    BigInteger rest =
        explained
            .flatMap(sum -> signed(entry.booked, entry).map(all -> all.subtract(sum)))
            .orElse(null);
    if (rest == null) {
      if (!pending) {
        var fault =
            new InvalidException("the entry's transfers cannot be added up in its currency");
        bookings.accept(Booking.unreadable(entry.line, "", fault));
      }
    } else if (rest.signum() != 0) {
      String currency = requireNonNull(entry.booked).currency();
      var facts = new Facts();
      facts.line = entry.line;
      facts.words.append("the part of an entry that its details leave unexplained");
      facts.direction = rest.signum() < 0 ? "DBIT" : "CRDT";
      facts.booked = new Amount(Money.major(rest.abs(), currency), currency);
      book(facts);
    }
  }

  private Optional<BigInteger> signed(@Nullable Amount amount, Facts facts) {
    if (amount == null
        || entry.booked == null
        || !amount.currency().equals(entry.booked.currency())) {
      return Optional.empty();
    }
    try {
      return Optional.of(BigInteger.valueOf(isCredit(facts) ? amount.minor() : -amount.minor()));
    } catch (InvalidException unreadable) {
      return Optional.empty();
    }
  }

  private void book(Facts facts) {
    if (pending) {
      return;
    }
    String text = facts.words.toString().strip();
    try {
      Amount amount = facts.booked;
      // After an exchange, only the instructed amount can be compared with a decision.
      if (amount == null
          || (facts.instructed != null && !facts.instructed.currency().equals(amount.currency()))) {
        amount = facts.instructed;
      }
      if (amount == null) {
        throw new InvalidException("the transfer has no amount of its own");
      }
      String account = isCredit(facts) ? facts.debtor : facts.creditor;
      bookings.accept(
          new Booking(
              facts.line,
              text,
              (facts.moved.isEmpty() ? isCredit(facts) : facts.moved.equals("CRDT"))
                  ? Booking.Movement.CREDIT
                  : Booking.Movement.PAY,
              Math.abs(amount.minor()),
              amount.currency(),
              account.isEmpty() ? "" : Decision.canonicalAccount(account),
              ""));
    } catch (InvalidException fault) {
      bookings.accept(Booking.unreadable(facts.line, text, fault));
    }
  }

  private boolean isCredit(Facts facts) {
    return (facts.direction.isEmpty() ? entry.direction : facts.direction).equals("CRDT");
  }
}
