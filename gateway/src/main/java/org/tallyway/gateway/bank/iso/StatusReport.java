package org.tallyway.gateway.bank.iso;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.runtime.xml.XmlWalk;

/**
 * A pain.002.001.10 about one of this adapter's files. It may speak of the file, of its one batch,
 * or of single transfers, and the narrowest statement wins.
 */
final class StatusReport {
  private static final String NAMESPACE = "urn:iso:std:iso:20022:tech:xsd:pain.002.001.10";
  private static final String GROUP = "/Document/CstmrPmtStsRpt/OrgnlGrpInfAndSts";
  private static final String BATCH = "/Document/CstmrPmtStsRpt/OrgnlPmtInfAndSts";
  private static final String ITEM = BATCH + "/TxInfAndSts";
  private static final String REJECTED = "RJCT";
  private static final String PARTLY_ACCEPTED = "PART";

  /** Settled at the payer's bank or the payee's. No other kind of acceptance is settlement. */
  private static final Set<String> SETTLED = Set.of("ACSC", "ACCC");

  /** A copy was rejected. That says nothing of the original, which may well have been paid. */
  private static final Set<String> DUPLICATE =
      Set.of("AM05", "DUPL", "DU01", "DU02", "DU03", "DU04", "DU05", "RF01");

  /** The same in a bank's own code or words, as the main European languages spell it. */
  private static final Pattern DUPLICATE_IN_WORDS =
      Pattern.compile("(?i)dupl|doppel|doubl|dubbe?l");

  /** What is said of one transfer. */
  private static final class Item {
    private final List<String> names = new ArrayList<>();
    private String status = "";
    private boolean hasReason;
    private boolean duplicate;
  }

  private final Map<String, List<Item>> itemsByName = new HashMap<>();
  private Item item = new Item();
  private String messageId = "";
  private String groupStatus = "";
  private String batchStatus = "";
  private boolean wholeIsDuplicate;
  private boolean someItemIsDuplicate;
  private boolean someItemIsNameless;
  private boolean someItemIsNotRejected;
  private boolean countIsZero;
  private int batches;

  private StatusReport() {}

  /** Throws an {@link InvalidException} unless it is a whole report. */
  static StatusReport read(byte[] xml) {
    var report = new StatusReport();
    XmlWalk.read(new ByteArrayInputStream(xml), NAMESPACE, report::take);
    require(!report.messageId.isEmpty(), "it has no OrgnlMsgId");
    return report;
  }

  /** The file that it is about. */
  String messageId() {
    return messageId;
  }

  /** The final outcomes that it states for a transfer: none, one, or two that contradict. */
  Set<BankAnswer> outcomesOf(Attempt attempt) {
    var outcomes = EnumSet.noneOf(BankAnswer.class);
    List<Item> own =
        Stream.of(attempt.reference(), attempt.numberInHex().toUpperCase(Locale.ROOT))
            .flatMap(name -> itemsByName.getOrDefault(name, List.of()).stream())
            .toList();
    for (Item said : own.isEmpty() ? List.of(new Item()) : own) {
      String status = said.status.isEmpty() ? inheritedBy(said) : said.status;
      if (SETTLED.contains(status)) {
        outcomes.add(BankAnswer.EXECUTED);
      } else if (status.equals(REJECTED) && !said.duplicate && !wholeIsDuplicate) {
        outcomes.add(BankAnswer.REJECTED);
      }
    }
    return outcomes;
  }

  /** What is said of the whole holds for a transfer only if no detail casts doubt on that. */
  private String inheritedBy(Item said) {
    String status = batchStatus.isEmpty() ? groupStatus : batchStatus;
    boolean doubtful =
        status.equals(REJECTED)
            ? someItemIsDuplicate
                || someItemIsNotRejected
                || groupStatus.equals(PARTLY_ACCEPTED)
                || SETTLED.contains(groupStatus)
            : said.hasReason || someItemIsNameless || groupStatus.equals(REJECTED);
    return doubtful || batches > 1 ? "" : status;
  }

  private void take(XmlWalk.Element element) {
    String text = element.text();
    boolean duplicate =
        (element.path().contains("/StsRsnInf/Rsn/")
                || element.path().endsWith("/StsRsnInf/AddtlInf"))
            && (DUPLICATE.contains(text) || DUPLICATE_IN_WORDS.matcher(text).find());
    if (element.below(ITEM).isPresent()) {
      item.duplicate |= duplicate;
    } else {
      wholeIsDuplicate |= duplicate;
    }
    switch (element.path()) {
      case GROUP + "/OrgnlMsgId" -> messageId = text;
      case GROUP + "/GrpSts" -> groupStatus = text;
      case BATCH + "/PmtInfSts" -> batchStatus = text;
      case BATCH -> batches++;
      case GROUP + "/NbOfTxsPerSts/DtldNbOfTxs", BATCH + "/NbOfTxsPerSts/DtldNbOfTxs" ->
          countIsZero = text.matches("0+");
      case GROUP + "/NbOfTxsPerSts/DtldSts", BATCH + "/NbOfTxsPerSts/DtldSts" ->
          someItemIsNotRejected |= !countIsZero && !text.equals(REJECTED);
      case ITEM + "/OrgnlEndToEndId", ITEM + "/OrgnlInstrId" ->
          item.names.add(text.toUpperCase(Locale.ROOT));
      case ITEM + "/TxSts" -> item.status = text;
      case ITEM + "/StsRsnInf" -> item.hasReason = true;
      case ITEM -> endItem();
      default -> {}
    }
  }

  private void endItem() {
    item.names.removeAll(List.of("", "NOTPROVIDED"));
    item.names.forEach(name -> itemsByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(item));
    someItemIsNameless |= item.names.isEmpty();
    someItemIsDuplicate |= item.duplicate;
    someItemIsNotRejected |= !item.status.isEmpty() && !item.status.equals(REJECTED);
    item = new Item();
  }
}
