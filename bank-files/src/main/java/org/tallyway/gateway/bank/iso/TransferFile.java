package org.tallyway.gateway.bank.iso;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;
import org.jspecify.annotations.Nullable;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.protocol.decision.BankCodes;
import org.tallyway.protocol.decision.Ibans;
import org.tallyway.protocol.decision.PostalAddress;
import org.tallyway.runtime.xml.XmlWalk;

/** A pain.001.001.09: one batch of transfers in one currency, named as the file is. */
final class TransferFile {
  private static final String NAMESPACE = "urn:iso:std:iso:20022:tech:xsd:pain.001.001.09";
  private static final String NO_NAME = "NOTPROVIDED";
  private static final int MAX_SUM_DIGITS = 18;
  private static final String PAYEES_BIC = "CdtrAgt/FinInstnId/BICFI";
  private static final String PAYEES_CLEARING = "CdtrAgt/FinInstnId/ClrSysMmbId";
  private static final String TRANSFER = "/Document/CstmrCdtTrfInitn/PmtInf/CdtTrfTxInf";
  private static final Pattern NOT_IN_XML = Pattern.compile("[\\p{Cc}\\uFFFE\\uFFFF]");

  private interface Content {
    void write() throws XMLStreamException;
  }

  private final XMLStreamWriter out;
  private final Debtor debtor;

  private TransferFile(XMLStreamWriter out, Debtor debtor) {
    this.out = out;
    this.debtor = debtor;
  }

  static byte[] write(String messageId, Instant now, Debtor debtor, List<Credit> transfers) {
    var text = new StringWriter();
    try {
      XMLStreamWriter out = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(text);
      new TransferFile(out, debtor).document(messageId, now, transfers);
      out.close();
    } catch (XMLStreamException impossible) {
      throw new IllegalStateException(impossible);
    }
    return text.toString().getBytes(UTF_8);
  }

  /** Reads back a file that was written here, or throws an {@link InvalidException}. */
  static List<Credit> read(byte[] file) {
    var credits = new ArrayList<Credit>();
    var fields = new HashMap<String, String>();
    XmlWalk.read(
        new ByteArrayInputStream(file),
        NAMESPACE,
        element -> {
          if (element.path().equals(TRANSFER)) {
            credits.add(credit(fields));
            fields.clear();
          } else {
            element.below(TRANSFER).ifPresent(path -> fields.put(path, element.text()));
            fields.putAll(element.attributes());
          }
        });
    return credits;
  }

  private static Credit credit(Map<String, String> fields) {
    UnaryOperator<String> field = path -> fields.getOrDefault(path, "");
    Function<String, @Nullable String> part = name -> fields.get("Cdtr/PstlAdr/" + name);
    String town = field.apply("Cdtr/PstlAdr/TwnNm");
    return new Credit(
        new Attempt(
            field.apply("PmtId/EndToEndId"),
            HexFormat.fromHexDigitsToLong(field.apply("PmtId/InstrId"))),
        new BigDecimal(field.apply("Amt/InstdAmt")),
        field.apply("Ccy"),
        field.apply("Cdtr/Nm"),
        field.apply("CdtrAcct/Id/IBAN") + field.apply("CdtrAcct/Id/Othr/Id"),
        field.apply(PAYEES_BIC) + field.apply(PAYEES_CLEARING + "/MmbId"),
        town.isEmpty()
            ? null
            : new PostalAddress(
                part.apply("StrtNm"),
                part.apply("BldgNb"),
                part.apply("PstCd"),
                town,
                part.apply("CtrySubDvsn"),
                field.apply("Cdtr/PstlAdr/Ctry")),
        field.apply("RmtInf/Ustrd"));
  }

  private void document(String messageId, Instant now, List<Credit> transfers)
      throws XMLStreamException {
    out.writeStartDocument("UTF-8", "1.0");
    out.writeStartElement("Document");
    out.writeDefaultNamespace(NAMESPACE);
    out.writeStartElement("CstmrCdtTrfInitn");
    within(
        "GrpHdr",
        () -> {
          text("MsgId", messageId);
          text("CreDtTm", now.truncatedTo(ChronoUnit.SECONDS).toString());
          totals(transfers);
          within("InitgPty", this::initiator);
        });
    out.writeStartElement("PmtInf");
    text("PmtInfId", messageId);
    text("PmtMtd", "TRF");
    // Each transfer gets its own line on the statement, where it can be reconciled.
    text("BtchBookg", "false");
    totals(transfers);
    if (debtor.sepa()) {
      within(
          "PmtTpInf",
          () -> {
            text("SvcLvl/Cd", "SEPA");
            textIfAny("LclInstrm/Cd", debtor.instant() ? "INST" : "");
          });
    }
    text("ReqdExctnDt/Dt", LocalDate.ofInstant(now, debtor.zone()).toString());
    within(
        "Dbtr",
        () -> party(debtor.name(), debtor.address() == null ? null : debtor.address().inParts()));
    account("DbtrAcct", debtor.account());
    text("DbtrAgt/FinInstnId/BICFI", debtor.bic());
    if (debtor.sepa()) {
      // Each side pays its own bank's charges, so the payee gets the whole amount.
      text("ChrgBr", "SLEV");
    }
    for (Credit credit : transfers) {
      out.writeCharacters("\n");
      within("CdtTrfTxInf", () -> transfer(credit));
    }
    out.writeEndDocument();
  }

  private void initiator() throws XMLStreamException {
    text("Nm", name(debtor.name()));
    Identifiers given = debtor.identifiers();
    if (!given.initiator().isEmpty()) {
      within(
          "Id/OrgId/Othr",
          () -> {
            text("Id", given.initiator());
            textIfAny("SchmeNm/Cd", given.scheme());
            textIfAny("Issr", given.issuer());
          });
    }
  }

  private void party(String name, @Nullable PostalAddress address) throws XMLStreamException {
    text("Nm", name(name));
    if (address != null) {
      within(
          "PstlAdr",
          () -> {
            wordsIfAny("StrtNm", address.street(), 70);
            wordsIfAny("BldgNb", address.building(), 16);
            wordsIfAny("PstCd", address.postCode(), 16);
            text("TwnNm", cut(name(address.town()), 35));
            wordsIfAny("CtrySubDvsn", address.region(), 35);
            text("Ctry", address.country());
          });
    }
  }

  private void wordsIfAny(String element, @Nullable String given, int most)
      throws XMLStreamException {
    textIfAny(element, given == null ? "" : cut(words(given), most));
  }

  /** One text that is too long would get the whole file refused. */
  private static String cut(String text, int characters) {
    return text.substring(
            0,
            text.offsetByCodePoints(0, Math.min(characters, text.codePointCount(0, text.length()))))
        .strip();
  }

  private void textIfAny(String path, String value) throws XMLStreamException {
    if (!value.isBlank()) {
      text(path, value);
    }
  }

  private void totals(List<Credit> transfers) throws XMLStreamException {
    text("NbOfTxs", Integer.toString(transfers.size()));
    BigDecimal sum =
        transfers.stream().map(Credit::amount).reduce(BigDecimal.ZERO, BigDecimal::add);
    if (sum.precision() <= MAX_SUM_DIGITS) {
      text("CtrlSum", sum.toPlainString());
    }
  }

  private void transfer(Credit credit) throws XMLStreamException {
    Attempt attempt = credit.attempt();
    within(
        "PmtId",
        () -> {
          text("InstrId", attempt.numberInHex());
          text("EndToEndId", attempt.reference());
        });
    within(
        "Amt/InstdAmt",
        () -> {
          out.writeAttribute("Ccy", credit.currency());
          out.writeCharacters(credit.amount().toPlainString());
        });
    if (BankCodes.isRoutingNumber(credit.bank())) {
      within(
          PAYEES_CLEARING,
          () -> {
            text("ClrSysId/Cd", "USABA");
            text("MmbId", credit.bank());
          });
    } else if (BankCodes.isBic(credit.bank())) {
      text(PAYEES_BIC, credit.bank());
    } else if (!Ibans.isValid(credit.account())) {
      textIfAny(PAYEES_BIC, debtor.identifiers().payeeBic());
    }
    within("Cdtr", () -> party(credit.name(), credit.address()));
    account("CdtrAcct", credit.account());
    // Not every bank shows the payee the EndToEndId.
    wordsIfAny("RmtInf/Ustrd", credit.text(), 140);
  }

  private void account(String element, String account) throws XMLStreamException {
    text(element + (Ibans.isValid(account) ? "/Id/IBAN" : "/Id/Othr/Id"), account);
  }

  /** One name that the bank cannot take would get the whole file refused. */
  private String name(String given) {
    String name =
        debtor.sepa() || debtor.sepaCharacters()
            ? cut(words(given), Sepa.MAX_NAME_CHARS)
            : words(given);
    return name.isBlank() ? NO_NAME : name;
  }

  private String words(String given) {
    String words = NOT_IN_XML.matcher(given).replaceAll(" ").strip();
    return debtor.sepaCharacters() ? Sepa.spell(words) : words;
  }

  private void text(String path, String value) throws XMLStreamException {
    within(path, () -> out.writeCharacters(value));
  }

  private void within(String path, Content content) throws XMLStreamException {
    String[] names = path.split("/", -1);
    for (String name : names) {
      out.writeStartElement(name);
    }
    content.write();
    for (int i = 0; i < names.length; i++) {
      out.writeEndElement();
    }
  }
}
