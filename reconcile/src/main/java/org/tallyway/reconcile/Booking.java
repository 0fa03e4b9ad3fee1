package org.tallyway.reconcile;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Optional;
import java.util.function.Function;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.text.Money;

/**
 * One transfer on a bank's statement.
 *
 * @param text the reference, or whatever else the statement says of it
 * @param feeMinor a charge that is stated beside the amount, and may be part of it
 * @param account the other party's, in canonical form; empty if the statement does not say
 * @param day on which the bank booked it
 * @param file the id of the payer's file that it was part of, or is the sum of; may be empty
 * @param fault why its amount or account could not be read; empty if they could
 */
public record Booking(
    long line,
    String text,
    Movement movement,
    Flow flow,
    long amountMinor,
    long feeMinor,
    String currency,
    String account,
    Optional<LocalDate> day,
    String file,
    String fault,
    Origin origin)
    implements Wire {
  /** Stands in a booking's text where no reference can run on. */
  static final String NEXT_FIELD = "; ";

  private static final int MAX_TEXT_CHARS = 200;
  static final int MAX_TEXT_BYTES = 4 * MAX_TEXT_CHARS;

  /** The file of a batch that has no id. */
  static final String UNNAMED_FILE = "with no name";

  /** What the statement says was done. The order is part of the stored format. */
  enum Movement {
    /** Money left the account. */
    PAY,
    HOLD,
    /** Money was taken from the other party. */
    CLAWBACK,
    /** Money came in: a claw-back, a returned payment, or funding. */
    CREDIT,
    /** The bank says that it undid a transfer. */
    RETURN,
    /** The bank's own charge. */
    FEE,
    UNSTATED;

    static Movement of(Kind kind) {
      return kind.paysWorker() ? PAY : valueOf(kind.name());
    }

    boolean fits(Kind kind) {
      return this == UNSTATED || this == of(kind) || (this == CREDIT && kind == Kind.CLAWBACK);
    }
  }

  /** Which way the money went, by the statement's form. The order is part of the stored format. */
  enum Flow {
    OUT,
    IN,
    /** The amount has no minus, in a file where some have. */
    NO_MINUS,
    /** In, and the bank's code calls it a returned transfer. */
    RETURNED,
    /** The same, with a reason that no transfer to that account could get past. */
    UNDELIVERABLE,
    UNSURE,
    /** In, but as a reversal, for an unknown reason, or perhaps for another transfer. */
    DOUBTED,
    /** Out, but to another account than that of the payment which it names. */
    ELSEWHERE
  }

  /** Whether it moves this amount, with or without its fee. */
  boolean isFor(long decidedMinor) {
    return amountMinor == decidedMinor || amountMinor - feeMinor == decidedMinor;
  }

  boolean isTransferOf(Decision decided) {
    return movement.fits(decided.kind())
        && currency.equals(decided.currency())
        && isFor(decided.amountMinor());
  }

  boolean mayBeFeeFor(Decision decided) {
    return (isClearDebit() || flow == Flow.ELSEWHERE) && amountMinor < decided.amountMinor() / 2;
  }

  boolean cameBack() {
    return movement == Movement.CREDIT || movement == Movement.RETURN;
  }

  /** Whether it came back, and is not the debit that reverses a return. */
  boolean isCredit() {
    return cameBack() && flow != Flow.OUT;
  }

  /** Whether it can only be a transfer that left the account. */
  boolean isClearDebit() {
    return flow == Flow.OUT && movement.fits(Kind.PAY);
  }

  /** Whether it is the debit of a whole file or batch. */
  boolean isSum() {
    return isClearDebit() && account.isEmpty() && !file.isEmpty();
  }

  boolean namesFile() {
    return !file.isEmpty() && !file.equals(UNNAMED_FILE);
  }

  /** Entries of one day with no times may stand in any order. */
  boolean isBefore(Booking other) {
    if (origin.time().isPresent() && other.origin.time().isPresent() && day.equals(other.day)) {
      return origin.time().get().isBefore(other.origin.time().get());
    }
    return day.isPresent() && other.day.filter(day.get()::isBefore).isPresent();
  }

  boolean movesSameMoneyAs(Booking other) {
    return cameBack() == other.cameBack()
        && (!cameBack() || (flow == Flow.OUT) == (other.flow == Flow.OUT))
        && currency.equals(other.currency)
        && (isFor(other.amountMinor) || other.isFor(amountMinor));
  }

  BigDecimal major() {
    return BigDecimal.valueOf(amountMinor, Decision.decimalsOf(currency));
  }

  Booking as(Movement done, Flow way) {
    return new Booking(
        line, text, done, way, amountMinor, feeMinor, currency, account, day, file, fault, origin);
  }

  /** With this day, if it has none. */
  Booking orOn(LocalDate likely) {
    Optional<LocalDate> on = Optional.of(day.orElse(likely));
    return new Booking(
        line,
        text,
        movement,
        flow,
        amountMinor,
        feeMinor,
        currency,
        account,
        on,
        file,
        fault,
        origin);
  }

  /** One of the transfers that it is the sum of. */
  Booking part(long minor, String payee) {
    return new Booking(
        line, text, movement, flow, minor, 0, currency, payee, day, file, fault, origin);
  }

  /** As a credit that may be this payment's return, and that records nothing. */
  Booking asReturnOf(Decision payment) {
    return new Booking(
        line,
        "",
        Movement.CREDIT,
        Flow.DOUBTED,
        payment.amountMinor(),
        0,
        payment.currency(),
        payment.account(),
        day,
        "",
        "",
        origin);
  }

  /** A credit as one that records nothing by itself. */
  Booking doubted() {
    return isCredit() && flow != Flow.UNSURE ? as(movement, Flow.DOUBTED) : this;
  }

  /** Without its text, and with this in place of its account. */
  Booking withAccount(String kept) {
    return new Booking(
        line, "", movement, flow, amountMinor, feeMinor, currency, kept, day, file, fault, origin);
  }

  static Booking unreadable(long line, String text, InvalidException fault) {
    return new Booking(
        line,
        text,
        Movement.UNSTATED,
        Flow.UNSURE,
        0,
        0,
        "",
        "",
        Optional.empty(),
        "",
        String.valueOf(fault.getMessage()),
        Origin.UNKNOWN);
  }

  /** Stands for bookings that a statement's own figures show it to lack. */
  static Booking gap(long line, String sign) {
    String why = sign + ", so some may be missing; give the statement as the bank sent it";
    return unreadable(line, "", new InvalidException(why));
  }

  /** The transfer in a few words. */
  String describe() {
    String amount = Money.words(amountMinor, currency);
    return account.isEmpty() ? amount : amount + ", account " + account;
  }

  /** Its direction and amount, which are the same on each statement that shows the booking. */
  String money() {
    return (isCredit() ? "a credit of " : "a debit of ") + Money.words(amountMinor, currency);
  }

  String facts() {
    return money()
        + day.map(" on %s"::formatted).orElse("")
        + (flow == Flow.ELSEWHERE ? " to another account" : "");
  }

  /** How it was read, for a person to check. */
  public String summary() {
    return "line %s: %s"
        .formatted(
            line,
            fault.isEmpty()
                ? "%s, %s of %s"
                    .formatted(
                        day.map(LocalDate::toString).orElse("no date"),
                        movement == Movement.PAY ? "debit" : Codes.of(movement),
                        describe())
                : "unreadable: " + fault);
  }

  static String shortened(String text) {
    return text.length() <= MAX_TEXT_CHARS ? text : text.substring(0, MAX_TEXT_CHARS);
  }

  /** Leaves out the text, which is of no more use once the reference is found. */
  @Override
  public void encode(Encoder out) {
    out.number(line)
        .choice(movement)
        .choice(flow)
        .number(amountMinor)
        .number(feeMinor)
        .text(currency)
        .text(account)
        .optional(day.<Wire>map(its -> to -> to.i64(its.toEpochDay())))
        .text(shortened(file))
        .text(shortened(fault))
        .put(origin);
  }

  static Booking decode(Decoder in) {
    return decode(in, Origin::decode);
  }

  static Booking decode(Decoder in, Function<Decoder, Origin> origin) {
    return new Booking(
        in.number(),
        "",
        in.choice(Movement.values()),
        in.choice(Flow.values()),
        in.number(),
        in.number(),
        in.text(MAX_TEXT_BYTES),
        in.text(MAX_TEXT_BYTES),
        in.optional(Span::day),
        in.text(MAX_TEXT_BYTES),
        in.text(MAX_TEXT_BYTES),
        origin.apply(in));
  }
}
