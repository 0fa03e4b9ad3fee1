package org.tallyway.reconcile;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.csv.Amounts;
import org.tallyway.csv.Columns;
import org.tallyway.csv.DecimalMark;
import org.tallyway.protocol.decision.BankCodes;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.reconcile.Booking.Movement;
import org.tallyway.runtime.text.Money;
import org.tallyway.runtime.xml.XmlWalk;

/** What a {@link Camt} says of an entry, or of one transfer within it. */
final class CamtFacts {
  static final String DEBIT = "DBIT";
  static final String CREDIT = "CRDT";

  private static final int MAX_WORDS_CHARS = 8192;
  private static final int MAX_AMOUNTS = 64;
  private static final Set<String> TRUE = Set.of("true", "1");

  /** Bank transaction codes for returns and reversals. */
  private static final Set<String> RETURN_CODES =
      Set.of("RRTN", "RPCR", "RCDD", "UPDD", "PRDD", "ARET", "AREV", "XRTN");

  /** Of those, the codes for a credit transfer that the other bank sent back. */
  private static final Set<String> SENT_BACK_CODES = Set.of("RRTN", "ARET", "XRTN");

  /** ISO 20022's and Nacha's reasons that lie with the payee's account, name or bank. */
  private static final Pattern UNDELIVERABLE =
      Pattern.compile(
          "AC(0[134679]|1[124])|AG(0[136]|11)|BE(0[169]|1[147]|22)|RC(0[147]|10)|RR03|MD07|CNOR"
              + "|R(0[234]|1[23456]|20)");

  /** The payee refused it, or its bank gives no reason. Any other code may be that of a recall. */
  private static final Set<String> PLAIN_RETURNS = Set.of("MS02", "MS03", "R23");

  private static final Set<String> NO_NAME = Set.of("", "notprovided", "nonref", "na");

  private static final Set<String> FEE_CODES = Set.of("CHRG", "FEES", "COMM");

  record Amount(String text, String currency) {
    static Amount of(BigInteger minor, String currency) {
      return new Amount(Money.major(minor, currency), currency);
    }

    long minor() {
      return new Amounts(Optional.of(DecimalMark.POINT)).major(text, currency);
    }

    /** In minor units, if it is in this currency and can be read. */
    Optional<BigInteger> in(String wanted) {
      try {
        return Optional.of(BigInteger.valueOf(minor())).filter(_ -> currency.equals(wanted));
      } catch (InvalidException unreadable) {
        return Optional.empty();
      }
    }
  }

  final StringBuilder words = new StringBuilder();
  long line;
  @Nullable Amount booked;
  @Nullable Amount instructed;
  @Nullable Amount exchanged;
  String direction = "";
  boolean codedAsFee;
  Optional<LocalDate> day = Optional.empty();
  Optional<LocalDate> valueDay = Optional.empty();
  Optional<Instant> time = Optional.empty();

  /** The bank's own reference; may be empty. */
  String name = "";

  /** The id of the payer's file or of the bank's batch; empty if it is of neither. */
  String file = "";

  /** Whether its entry casts doubt on what each of its transfers says. */
  boolean inDoubtfulEntry;

  /** Each amount that may be the transfer's without its charges. */
  private final List<Amount> stated = new ArrayList<>();

  private final List<Amount> charges = new ArrayList<>();
  private @Nullable Amount allCharges;
  private boolean chargesAreIncluded;
  private boolean codedAsReturn;
  private boolean sentBack;
  private boolean undeliverable;
  private boolean hasUnknownReason;

  /** A reversal corrects the bank's own books, and does not say that a payee lacks the money. */
  private boolean reversal;

  private boolean undoesRepeat;

  /** Whether its entry is of more transfers than this one. */
  private boolean partOfEntry;

  private String endToEndId = "";
  private String creditor = "";
  private String debtor = "";
  private String creditorsBank = "";
  private String debtorsBank = "";
  private String creditorsBic = "";
  private String debtorsBic = "";
  private String lastWordsPath = "";

  void take(String path, XmlWalk.Element element) {
    String text = element.text();
    var amount = new Amount(text, element.attributes().getOrDefault("Ccy", ""));
    endToEndId = path.equals("Refs/EndToEndId") ? text : endToEndId;
    switch (path) {
      case "NtryDtls/Btch/NbOfTxs" -> {
        partOfEntry |= !text.equals("1");
        file = file.isEmpty() && partOfEntry ? Booking.UNNAMED_FILE : file;
      }
      case "NtryDtls/Btch/MsgId", "NtryDtls/Btch/PmtInfId" ->
          file = Mentions.fileIn(file).isEmpty() ? text : file;
      case "Refs/MsgId", "Refs/PmtInfId" -> file = file.isEmpty() ? Mentions.fileIn(text) : file;
      case "BookgDt/Dt", "BookgDt/DtTm" -> {
        day = Optional.of(Period.date(text));
        time =
            Optional.of(Period.moment(text))
                .filter(its -> !its.toLocalTime().equals(LocalTime.MIDNIGHT))
                .map(OffsetDateTime::toInstant);
      }
      case "ValDt/Dt", "ValDt/DtTm" -> valueDay = DateOrder.YMD.read(text);
      case "AcctSvcrRef", "Refs/AcctSvcrRef" ->
          name = NO_NAME.contains(Columns.key(text)) ? "" : Booking.shortened(text);
      case "RltdAgts/CdtrAgt/FinInstnId/ClrSysMmbId/MmbId" -> creditorsBank = text;
      case "RltdAgts/DbtrAgt/FinInstnId/ClrSysMmbId/MmbId" -> debtorsBank = text;
      case "RltdAgts/CdtrAgt/FinInstnId/BIC", "RltdAgts/CdtrAgt/FinInstnId/BICFI" ->
          creditorsBic = text;
      case "RltdAgts/DbtrAgt/FinInstnId/BIC", "RltdAgts/DbtrAgt/FinInstnId/BICFI" ->
          debtorsBic = text;
      case "Amt" -> booked = amount;
      case "AmtDtls/TxAmt/Amt" -> {
        booked = booked == null ? amount : booked;
        add(stated, amount);
      }
      case "AmtDtls/InstdAmt/Amt" -> {
        instructed = amount;
        add(stated, amount);
      }
      case "AmtDtls/CntrValAmt/Amt" -> exchanged = amount;
      case "Chrgs/Amt", "Chrgs/Rcrd/Amt" -> add(charges, amount);
      case "Chrgs/TtlChrgsAndTaxAmt" -> allCharges = amount;
      case "Chrgs/Rcrd/ChrgInclInd" -> chargesAreIncluded |= TRUE.contains(text);
      case "CdtDbtInd" -> direction = text;
      case "RtrInf" -> {
        codedAsReturn = true;
        sentBack = true;
      }
      case "RtrInf/Rsn/Cd", "RtrInf/Rsn/Prtry" -> {
        undoesRepeat |= BankWords.tellOfRepeat(text);
        undeliverable = UNDELIVERABLE.matcher(text).matches();
        hasUnknownReason |= !undeliverable && !PLAIN_RETURNS.contains(text);
      }
      case "RtrInf/AddtlInf" -> undoesRepeat |= BankWords.tellOfRepeat(text);
      case "RvslInd" -> {
        codedAsReturn |= TRUE.contains(text);
        reversal |= TRUE.contains(text);
      }
      case "BkTxCd/Domn/Fmly/SubFmlyCd" -> {
        codedAsReturn |= RETURN_CODES.contains(text);
        sentBack |= SENT_BACK_CODES.contains(text);
        reversal |= RETURN_CODES.contains(text) && !SENT_BACK_CODES.contains(text);
        codedAsFee |= FEE_CODES.contains(text);
      }
      case "RltdPties/CdtrAcct/Id/IBAN", "RltdPties/CdtrAcct/Id/Othr/Id" -> creditor = text;
      case "RltdPties/DbtrAcct/Id/IBAN", "RltdPties/DbtrAcct/Id/Othr/Id" -> debtor = text;
      case "Refs/EndToEndId",
          "RmtInf/Ustrd",
          "RmtInf/Strd/CdtrRefInf/Ref",
          "RmtInf/Strd/AddtlRmtInf",
          "AddtlTxInf",
          "AddtlNtryInf",
          "NtryRef" -> {
        // A reference may run on from one line of a field into the next, and into no other field.
        String between = words.isEmpty() || path.equals(lastWordsPath) ? " " : Booking.NEXT_FIELD;
        words.append(words.length() < MAX_WORDS_CHARS ? between + text : "");
        lastWordsPath = path;
      }
      default -> {}
    }
  }

  /** Makes this one of an entry's several transfers. */
  void belongTo(CamtFacts entry) {
    direction = direction.isEmpty() ? entry.direction : direction;
    takeCodesOf(entry);
  }

  /** Makes this an entry's sole transfer. The entry moved the money, whatever its detail says. */
  void standFor(CamtFacts entry) {
    if (booked != null) {
      stated.add(booked);
    }
    partOfEntry = entry.partOfEntry || isLess(booked, entry.booked);
    stated.addAll(entry.stated);
    booked = entry.booked;
    instructed = instructed == null ? entry.instructed : instructed;
    takeCodesOf(entry);
    codedAsReturn |= !(direction.isEmpty() || direction.equals(entry.direction));
    codedAsFee |= entry.codedAsFee;
    direction = entry.direction;
    words.append(entry.words.isEmpty() ? "" : Booking.NEXT_FIELD + entry.words);
    if (charges.isEmpty() && allCharges == null) {
      charges.addAll(entry.charges);
      allCharges = entry.allCharges;
      chargesAreIncluded = entry.chargesAreIncluded;
    }
  }

  private static boolean isLess(@Nullable Amount part, @Nullable Amount whole) {
    return part != null
        && whole != null
        && part.in(whole.currency())
            .flatMap(minor -> whole.in(whole.currency()).filter(all -> minor.compareTo(all) < 0))
            .isPresent();
  }

  private void takeCodesOf(CamtFacts entry) {
    day = entry.day;
    valueDay = entry.valueDay;
    time = entry.time;
    name = entry.name.isEmpty() ? name : entry.name;
    file = file.isEmpty() ? entry.file : file;
    codedAsReturn |= entry.codedAsReturn;
    sentBack |= entry.sentBack;
    reversal |= entry.reversal;
  }

  Movement movement() {
    require(direction.equals(DEBIT) || direction.equals(CREDIT), "CdtDbtInd must be DBIT or CRDT");
    if (direction.equals(CREDIT)) {
      return codedAsReturn ? Movement.RETURN : Movement.CREDIT;
    }
    if (codedAsFee && creditor.isEmpty()) {
      return Movement.FEE;
    }
    return codedAsReturn ? Movement.RETURN : Movement.PAY;
  }

  /** A fee or a repeat that is given back is no part of the payment. Words can only add doubt. */
  Booking.Flow flow() {
    if (inDoubtfulEntry) {
      return Booking.Flow.UNSURE;
    }
    if (direction.equals(DEBIT)) {
      return Booking.Flow.OUT;
    }
    if (codedAsFee
        || isExchanged()
        || partOfEntry
        || undoesRepeat
        || BankWords.tellOfRepeat(words)
        || (!codedAsReturn && BankWords.tellOfFee(words))) {
      return Booking.Flow.UNSURE;
    }
    if (reversal || hasUnknownReason || (sentBack && mayBeOtherTransfer())) {
      return Booking.Flow.DOUBTED;
    }
    if (!sentBack) {
      return Booking.Flow.IN;
    }
    return undeliverable ? Booking.Flow.UNDELIVERABLE : Booking.Flow.RETURNED;
  }

  /** Free text may mention a payment that the return is not of. */
  private boolean mayBeOtherTransfer() {
    boolean otherId =
        !endToEndId.isEmpty()
            && !Columns.key(endToEndId).equals("notprovided")
            && !StatementColumns.holdsReference(endToEndId);
    return otherId
        || Mentions.ANY_REFERENCE
                .matcher(words)
                .results()
                .map(found -> found.group().toUpperCase(Locale.ROOT))
                .distinct()
                .count()
            > 1;
  }

  /** A credit's instructed amount is the original order's, and does not show how much came back. */
  private boolean isExchanged() {
    return instructed != null
        && (booked == null ? exchanged != null : !instructed.currency().equals(booked.currency()));
  }

  /** After an exchange, only the instructed amount can be compared with a decision. */
  Amount comparable() {
    Amount amount =
        booked == null || (instructed != null && !instructed.currency().equals(booked.currency()))
            ? instructed
            : booked;
    if (amount == null) {
      throw new InvalidException("the transfer has no amount of its own");
    }
    return amount;
  }

  /** A return may keep the parties of the payment, or swap them. */
  String otherAccount(String own) {
    boolean isCreditor =
        !direction.equals(CREDIT)
            || ((debtor.isEmpty() || debtor.equals(own))
                && !creditor.isEmpty()
                && !creditor.equals(own));
    return isCreditor
        ? inFull(creditor, creditorsBank, creditorsBic, own)
        : inFull(debtor, debtorsBank, debtorsBic, own);
  }

  /** The statement's own account says nothing of who the other party is. */
  private static String inFull(String account, String bank, String bic, String own) {
    if (account.isEmpty() || account.equals(own)) {
      return "";
    }
    String routing = bank.replaceFirst("^USABA", "");
    if (!Character.isDigit(account.charAt(0)) || account.contains("/")) {
      return account;
    }
    if (routing.matches("[0-9]{9}")) {
      return account.startsWith(routing) ? account : routing + "/" + account;
    }
    return BankCodes.isBic(bic) ? bic + "/" + account : account;
  }

  /** The stated charges in a currency, in minor units. */
  BigInteger charges(String currency) {
    return (allCharges == null ? charges.stream() : Stream.of(allCharges))
        .flatMap(charge -> charge.in(currency).stream())
        .reduce(BigInteger.ZERO, BigInteger::add);
  }

  /** The part of a booked debit that is shown to be the bank's charges, in minor units. */
  BigInteger feeWithin() {
    if (booked == null || !direction.equals(DEBIT)) {
      return BigInteger.ZERO;
    }
    String currency = booked.currency();
    BigInteger fee = charges(currency);
    BigInteger rest = booked.in(currency).orElse(BigInteger.ZERO).subtract(fee);
    boolean shown =
        stated.isEmpty()
            ? chargesAreIncluded
            : stated.stream().anyMatch(amount -> amount.in(currency).equals(Optional.of(rest)));
    return shown && fee.signum() > 0 && rest.signum() > 0 ? fee : BigInteger.ZERO;
  }

  private static void add(List<Amount> amounts, Amount amount) {
    if (amounts.size() < MAX_AMOUNTS) {
      amounts.add(amount);
    }
  }
}
