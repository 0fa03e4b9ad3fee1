package org.tallyway.gateway.bank.iso;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.io.ByteArrayInputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.xml.datatype.DatatypeConstants;
import javax.xml.datatype.DatatypeFactory;
import javax.xml.datatype.XMLGregorianCalendar;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.Fault;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.runtime.xml.XmlWalk;

/**
 * A pain.002 about one of this adapter's files, of version 03 or later or a country's variant. It
 * may speak of the file, of its one batch, or of single transfers, and the narrowest statement
 * wins.
 */
final class StatusReport {
  /** What a report says of one transfer. */
  enum Word {
    SETTLED,
    /** Settled with its file or batch. */
    SETTLED_WITH_ALL,
    /** Neither accepted nor pending, unlike the rest, so its file may be settled without it. */
    SINGLED_OUT,
    /** Cancelled, blocked or refused in a way that settles nothing, but that no copy would draw. */
    DROPPED,
    /** Past the bank's checks of form, and not settled yet. */
    ACCEPTED,
    /** Comes with that, if it is said of this very transfer. */
    ACCEPTED_BY_NAME,
    /** Accepted after it was rejected for a fault. Only several reports together say this. */
    TAKEN_BACK,
    /**
     * Rejected for what may be either side's fault, and nothing in its file shows that the payer is
     * in order. Likewise.
     */
    MAY_BE_THE_PAYERS,
    /** Rejected by itself, for a fault. */
    REJECTED,
    /** The same, for one that the payee's bank can find after settlement. */
    SENT_BACK,
    /** The same, along with its file or batch, or in a file that may be a copy. */
    REJECTED_WITH_ALL,
    /** Rejected, by name or not, for a fault of the payer. */
    UNFUNDED,
    /** Rejected, and nothing shows whether the bank meant the original or a copy. */
    REJECTED_UNCLEARLY
  }

  private static final String GROUP = "/Document/CstmrPmtStsRpt/OrgnlGrpInfAndSts";
  private static final String BATCH = "/Document/CstmrPmtStsRpt/OrgnlPmtInfAndSts";
  private static final String ITEM = BATCH + "/TxInfAndSts";
  private static final long LATEST_MILLIS = Instant.parse("9999-12-31T00:00:00Z").toEpochMilli();
  private static final String REJECTED = "RJCT";
  private static final String CANCELLED = "CANC";
  private static final String PARTLY_ACCEPTED = "PART";

  /** Settled at the payer's bank or the payee's. No other kind of acceptance is settlement. */
  private static final Set<String> SETTLED = Set.of("ACSC", "ACCC");

  private static final Set<String> ACCEPTED =
      Set.of("ACCP", "ACFC", "ACIS", "ACPD", "ACSP", "ACWC", "ACWP", PARTLY_ACCEPTED);

  /** The results of a check of the payee's name that a person should see. */
  private static final Set<String> MISMATCHES = Set.of("RVCM", "RVMC", "RVNM");

  /** The name matches, or cannot be checked at all. */
  private static final Set<String> NO_MISMATCH = Set.of("RCVC", "RVNA");

  /** All results of that check. They settle nothing and refuse nothing. */
  private static final Set<String> NAME_CHECKS = union(MISMATCHES, "RCVC", "RVNA", "RVNC");

  private static final Set<String> PENDING = union(NAME_CHECKS, "ACTC", "PATC", "PDNG", "RCVD");

  /** What is said of one transfer. */
  private final class Item {
    private final List<String> names = new ArrayList<>();
    private final Reasons reasons = new Reasons(code -> Fault.of(code, payeeCodes));
    private String status = "";

    /** Tells it from the items about other transfers. */
    Object subject() {
      return names.isEmpty() ? this : names.getFirst();
    }

    /** The schema puts it after the attempt's number. */
    String reference() {
      return names.isEmpty() ? "unnamed" : names.getLast();
    }
  }

  private final Map<String, List<Item>> itemsByName = new HashMap<>();
  private final List<Item> mismatched = new ArrayList<>();
  private final List<Item> allItems = new ArrayList<>();
  private final Map<String, Set<Object>> subjectsByStatus = new HashMap<>();
  private final Set<Object> rejectedAsCopies = new HashSet<>();
  private final StatusCounts groupCounts = new StatusCounts();
  private final StatusCounts batchCounts = new StatusCounts();
  private final Reasons ofWhole = new Reasons(Fault::ofWhole);
  private Item item = new Item();
  private String messageId = "";
  private String created = "";
  private String groupStatus = "";
  private String batchStatus = "";
  private boolean someItemIsDuplicate;
  private boolean someItemIsLate;
  private boolean someItemHasAFault;
  private boolean someItemIsNameless;
  private boolean someItemIsNotRejected;
  private boolean countIsZero;
  private int batches;
  private int itemsOfEitherSide;

  private final Hash digest;
  private final Set<String> payeeCodes;
  private boolean payerSeemsBlocked;

  private StatusReport(Hash digest, Set<String> payeeCodes) {
    this.payeeCodes = payeeCodes;
    this.digest = digest;
  }

  /** Throws an {@link InvalidException} unless it is a whole report. */
  static StatusReport read(byte[] xml) {
    return read(xml, Set.of());
  }

  /** The same, at a bank that gives these codes for one transfer only if its payee is at fault. */
  static StatusReport read(byte[] xml, Set<String> payeeCodes) {
    var report = new StatusReport(Sha256.of(xml), payeeCodes);
    XmlWalk.read(new ByteArrayInputStream(xml), "", report::take);
    require(!report.messageId.isEmpty(), "it is no pain.002 with an OrgnlMsgId");
    report.weighReasons();
    return report;
  }

  /** The file that it is about. */
  String messageId() {
    return messageId;
  }

  boolean isCopyOf(StatusReport other) {
    return digest.equals(other.digest);
  }

  /** Whether the bank's own times show that it made this one first. */
  boolean isOlderThan(StatusReport other) {
    DatatypeFactory times = DatatypeFactory.newDefaultInstance();
    try {
      return times
              .newXMLGregorianCalendar(created)
              .compare(times.newXMLGregorianCalendar(other.created))
          == DatatypeConstants.LESSER;
    } catch (IllegalArgumentException noTime) {
      return false;
    }
  }

  /** When the bank made it, or zero if it does not say. A time with no zone is taken as UTC. */
  long utcMillis() {
    try {
      XMLGregorianCalendar made =
          DatatypeFactory.newDefaultInstance().newXMLGregorianCalendar(created);
      if (made.getTimezone() == DatatypeConstants.FIELD_UNDEFINED) {
        made.setTimezone(0);
      }
      return Math.clamp(made.toGregorianCalendar().getTimeInMillis(), 0, LATEST_MILLIS);
    } catch (IllegalArgumentException noTime) {
      return 0;
    }
  }

  /** From now on reads no quotation of these texts from its file as the bank's own word. */
  void discount(Map<Attempt, List<String>> payeesTexts) {
    payeesTexts.forEach(
        (attempt, texts) -> {
          texts.forEach(ofWhole::discount);
          Stream.concat(itemsOf(attempt), allItems.stream().filter(said -> said.names.isEmpty()))
              .forEach(said -> texts.forEach(said.reasons::discount));
        });
    if (!payeesTexts.isEmpty()) {
      weighReasons();
    }
  }

  /** From now on takes a fault that could be either party's to be the payer's. */
  void blameThePayer() {
    payerSeemsBlocked = true;
  }

  boolean payerSeemsBlocked() {
    return payerSeemsBlocked;
  }

  /** Whether it rejects a transfer by name, for reasons of a kind. */
  boolean rejectsFor(Predicate<Reasons> kind, Attempt attempt, int transfers) {
    return new TransferReports(on(attempt, transfers)).hasRejection()
        && itemsOf(attempt).anyMatch(said -> kind.test(said.reasons));
  }

  /**
   * A row for each transfer whose payee's name is not the account's, with the status and the bank's
   * words. If the bank names none, the row is for the file.
   */
  List<String> mismatches() {
    if (!mismatched.isEmpty()) {
      return mismatched.stream()
          .map(said -> said.reference() + " " + said.status + " " + said.reasons.words())
          .toList();
    }
    return MISMATCHES.stream()
        .filter(this::mentions)
        .sorted()
        .map(status -> messageId + " " + status)
        .toList();
  }

  private boolean mentions(String status) {
    return groupStatus.equals(status) || batchStatus.equals(status) || counts(status);
  }

  private boolean counts(String status) {
    return namedAs(status) > 0 || groupCounts.of(status) > 0 || batchCounts.of(status) > 0;
  }

  /** The references and attempt numbers by which it names transfers, in capitals. */
  Set<String> names() {
    return itemsByName.keySet();
  }

  /**
   * All that it says of a transfer, which may be nothing, or contradict itself.
   *
   * @param transfers how many the file has, or zero if that is not known
   */
  Set<Word> on(Attempt attempt, int transfers) {
    var words = EnumSet.noneOf(Word.class);
    List<Item> own = itemsOf(attempt).toList();
    for (Item said : own.isEmpty() ? List.of(new Item()) : own) {
      String status = said.status.isEmpty() ? inheritedBy(said, transfers) : said.status;
      if (isRefusal(said) && !rejectsAll(transfers)) {
        words.add(Word.SINGLED_OUT);
        if (isDropped(said)) {
          words.add(Word.DROPPED);
        }
      } else if (status.equals(CANCELLED)) {
        words.addAll(List.of(Word.SINGLED_OUT, Word.DROPPED));
      }
      if (SETTLED.contains(status)) {
        words.add(said.status.isEmpty() ? Word.SETTLED_WITH_ALL : Word.SETTLED);
      } else if (ACCEPTED.contains(status)) {
        words.add(Word.ACCEPTED);
        if (!said.status.isEmpty()) {
          words.add(Word.ACCEPTED_BY_NAME);
        }
      } else if (status.equals(REJECTED) && !isCopy(said)) {
        words.add(rejectionOf(said, transfers));
      }
    }
    return words;
  }

  /** How many single transfers it says were refused, whether or not it names them. */
  int refusals(int transfers) {
    if (rejectsAll(transfers)) {
      return 0;
    }
    int told =
        (int) allItems.stream().filter(this::isRefusal).map(Item::subject).distinct().count();
    int counted = Math.max(groupCounts.of(REJECTED), batchCounts.of(REJECTED));
    boolean partly = groupStatus.equals(PARTLY_ACCEPTED) || batchStatus.equals(PARTLY_ACCEPTED);
    boolean restIsPending =
        PENDING.stream()
            .anyMatch(status -> NAME_CHECKS.contains(status) ? mentions(status) : counts(status));
    return Math.max(Math.max(told, counted), partly && !restIsPending ? 1 : 0);
  }

  /** The fault that it finds with a transfer. */
  Optional<Reasons> faultOf(Attempt attempt) {
    return itemsOf(attempt).map(said -> said.reasons).filter(Reasons::nameFault).findFirst();
  }

  /** The first code that it gives for a transfer, or else for the whole. */
  String codeOf(Attempt attempt) {
    return itemsOf(attempt)
        .map(said -> said.reasons.code())
        .filter(code -> !code.isEmpty())
        .findFirst()
        .orElse(ofWhole.code());
  }

  /** Whether it gives a transfer a status or code that none of the others does. */
  boolean isWordedUnlike(List<StatusReport> others, Attempt attempt) {
    List<String> had = others.stream().flatMap(report -> report.wordingsOn(attempt)).toList();
    return wordingsOn(attempt).anyMatch(wording -> !had.contains(wording));
  }

  private Stream<String> wordingsOn(Attempt attempt) {
    return itemsOf(attempt).map(said -> said.status + " " + said.reasons.code());
  }

  private Stream<Item> itemsOf(Attempt attempt) {
    return Stream.of(attempt.reference(), attempt.numberInHex().toUpperCase(Locale.ROOT))
        .flatMap(name -> itemsByName.getOrDefault(name, List.of()).stream());
  }

  private boolean isRefusal(Item said) {
    if (said.status.isEmpty()) {
      return said.reasons.areGiven()
          && (statusOfWhole().equals(PARTLY_ACCEPTED) || !isUnderWay(statusOfWhole()));
    }
    return !SETTLED.contains(said.status) && !isUnderWay(said.status);
  }

  /** A second copy of a file would have no part of it accepted. */
  private boolean isDropped(Item said) {
    return said.status.equals(REJECTED)
        ? isCopy(said) && (someItemIsNotRejected || ACCEPTED.contains(statusOfWhole()))
        : !said.status.isEmpty();
  }

  private static boolean isUnderWay(String status) {
    return ACCEPTED.contains(status) || PENDING.contains(status);
  }

  /** If so, it may be about a second copy of the file, and says nothing of the original's parts. */
  private boolean rejectsAll(int transfers) {
    return statusOfWhole().equals(REJECTED)
        ? !someItemIsNotRejected && countsAllow(REJECTED, transfers)
        : transfers > 0 && rejectedAsCopies.size() >= transfers;
  }

  private String statusOfWhole() {
    return batchStatus.isEmpty() ? groupStatus : batchStatus;
  }

  private boolean countsAllow(String status, int transfers) {
    String kind = kindOf(status);
    int namedOtherwise =
        subjectsByStatus.keySet().stream()
            .filter(other -> !other.equals(kind))
            .mapToInt(this::namedAs)
            .sum();
    return groupCounts.allow(kind, transfers, namedOtherwise, this::namedAs)
        && batchCounts.allow(kind, transfers, namedOtherwise, this::namedAs);
  }

  private int namedAs(String kind) {
    return subjectsByStatus.getOrDefault(kind, Set.of()).size();
  }

  /** The two statuses of settlement count as one. */
  private static String kindOf(String status) {
    return SETTLED.contains(status) ? "ACSC" : status;
  }

  /** That a copy was rejected says nothing of the original. */
  private boolean isCopy(Item said) {
    return ofWhole.codeDuplicate() || said.reasons.codeDuplicate();
  }

  private Word rejectionOf(Item said, int transfers) {
    boolean whole = groupStatus.equals(REJECTED) || batchStatus.equals(REJECTED);
    if (!ofWhole.hintAtDuplicate() && blamesThePayer(said, whole, transfers)) {
      return Word.UNFUNDED;
    }
    if (ofWhole.hintAtCopy() || (whole && someItemIsLate) || !said.reasons.nameFault()) {
      return Word.REJECTED_UNCLEARLY;
    }
    if (whole || someItemIsLate || someItemIsDuplicate) {
      return Word.REJECTED_WITH_ALL;
    }
    return said.reasons.mayFollowSettlement() ? Word.SENT_BACK : Word.REJECTED;
  }

  /** A bank may repeat for each transfer what is wrong with the file, or with the payer. */
  private boolean blamesThePayer(Item said, boolean whole, int transfers) {
    Reasons own = said.reasons;
    if (isLoneAndUnclear(said, transfers)) {
      // It may be the payer's fault, so a person must be able to free it.
      return payerSeemsBlocked || !own.nameFault();
    }
    // The statuses of the file and the batch are optional.
    boolean refusesAll = whole || namedAs(REJECTED) >= transfers;
    if (own.nameThePayer() || (refusesAll && own.nameTheForm())) {
      return true;
    }
    if (own.nameEitherSide()) {
      return (payerSeemsBlocked && own.nameEitherAccount())
          || (refusesAll && itemsOfEitherSide > 1)
          || (whole && ofWhole.nameThePayer());
    }
    // A bank that takes all or nothing refuses sound transfers for another's fault.
    return !own.areGiven()
        && (ofWhole.nameThePayer()
            || (whole && !ofWhole.areGiven() && someItemHasAFault && !someItemIsLate));
  }

  /**
   * In a file of one, "all are refused" shows nothing about the payer. Only many such files in a
   * row do.
   */
  private boolean isLoneAndUnclear(Item said, int transfers) {
    Reasons own = said.reasons;
    return transfers == 1
        && !own.hintAtCopy()
        && ofWhole.nameNothingElse()
        && (own.areGiven()
            ? own.fitOnePayee() && (!own.nameFault() || ofWhole.fitOnePayee())
            : ofWhole.fitOnePayee());
  }

  /** Whether it rejects a file's only transfer, and leaves open whose fault that is. */
  boolean rejectsAloneAndUnclearly(Attempt attempt, int transfers) {
    Item said = itemsOf(attempt).findFirst().orElseGet(Item::new);
    return isLoneAndUnclear(said, transfers)
        && !said.reasons.nameFault()
        && on(attempt, transfers).contains(Word.UNFUNDED);
  }

  /** What is said of the whole holds for a transfer only if no detail casts doubt on that. */
  private String inheritedBy(Item said, int transfers) {
    String status = statusOfWhole();
    boolean isFinal = status.equals(REJECTED) || SETTLED.contains(status);
    boolean doubtful =
        status.equals(REJECTED)
            ? someItemIsDuplicate
                || someItemIsNotRejected
                || groupStatus.equals(PARTLY_ACCEPTED)
                || SETTLED.contains(groupStatus)
            : said.reasons.areGiven() || someItemIsNameless || groupStatus.equals(REJECTED);
    return doubtful || batches > 1 || (isFinal && !countsAllow(status, transfers)) ? "" : status;
  }

  private void take(XmlWalk.Element element) {
    String text = element.text().toUpperCase(Locale.ROOT);
    (element.below(ITEM).isPresent() ? item.reasons : ofWhole).take(element.path(), element.text());
    StatusCounts counts = element.below(BATCH).isPresent() ? batchCounts : groupCounts;
    switch (element.path()) {
      case "/Document/CstmrPmtStsRpt/GrpHdr/CreDtTm" -> created = text;
      case GROUP + "/OrgnlMsgId" -> messageId = text;
      case GROUP + "/GrpSts" -> groupStatus = text;
      case BATCH + "/PmtInfSts" -> batchStatus = text;
      case BATCH -> batches++;
      case GROUP + "/OrgnlNbOfTxs", BATCH + "/OrgnlNbOfTxs" -> counts.takeOriginal(text);
      case GROUP + "/NbOfTxsPerSts/DtldNbOfTxs", BATCH + "/NbOfTxsPerSts/DtldNbOfTxs" -> {
        countIsZero = text.matches("0+");
        counts.takeNumber(text);
      }
      case GROUP + "/NbOfTxsPerSts/DtldSts", BATCH + "/NbOfTxsPerSts/DtldSts" -> {
        if (!isOvertakenCheck(text)) {
          someItemIsNotRejected |= !countIsZero && !text.equals(REJECTED);
          counts.takeStatus(kindOf(text));
        }
      }
      case ITEM + "/OrgnlEndToEndId", ITEM + "/OrgnlInstrId" -> item.names.add(text);
      case ITEM + "/TxSts" -> item.status = text;
      case ITEM -> endItem();
      default -> {}
    }
  }

  /**
   * A report that rejects or settles the whole may also say how the names compared. A mismatch
   * beside a settlement may mean that the bank is holding that transfer back.
   */
  private boolean isOvertakenCheck(String status) {
    return statusOfWhole().equals(REJECTED)
        ? NAME_CHECKS.contains(status)
        : SETTLED.contains(statusOfWhole()) && NO_MISMATCH.contains(status);
  }

  private void endItem() {
    item.names.removeAll(List.of("", "NOTPROVIDED"));
    if (MISMATCHES.contains(item.status)) {
      mismatched.add(item);
    }

    if (!isOvertakenCheck(item.status)) {
      keepItem();
    }
    item = new Item();
  }

  private void weighReasons() {
    List<Reasons> all =
        allItems.stream()
            .filter(said -> !NAME_CHECKS.contains(said.status))
            .map(said -> said.reasons)
            .toList();
    someItemIsDuplicate = all.stream().anyMatch(Reasons::hintAtDuplicate);
    someItemIsLate = all.stream().anyMatch(given -> given.hintAtCopy() && !given.hintAtDuplicate());
    someItemHasAFault =
        all.stream()
            .anyMatch(given -> given.nameFault() || given.nameThePayer() || given.nameTheForm());
    itemsOfEitherSide = (int) all.stream().filter(Reasons::nameEitherSide).count();
    rejectedAsCopies.clear();
    allItems.stream()
        .filter(said -> said.status.equals(REJECTED) && said.reasons.hintAtCopy())
        .map(Item::subject)
        .forEach(rejectedAsCopies::add);
  }

  private void keepItem() {
    item.names.forEach(name -> itemsByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(item));
    someItemIsNameless |= item.names.isEmpty();
    allItems.add(item);
    if (!item.status.isEmpty()) {
      subjectsByStatus
          .computeIfAbsent(kindOf(item.status), _ -> new HashSet<>())
          .add(item.subject());
    }

    someItemIsNotRejected |= !item.status.isEmpty() && !item.status.equals(REJECTED);
  }

  private static Set<String> union(Set<String> some, String... more) {
    return Stream.concat(some.stream(), Stream.of(more)).collect(Collectors.toUnmodifiableSet());
  }
}
