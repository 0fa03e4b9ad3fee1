package org.tallyway.gateway.bank.iso;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.StringWriter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.text.Normalizer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.protocol.decision.Decision;

/** Writes a pain.001.001.09: one batch of transfers in one currency, named as the file is. */
final class TransferFile {
  private static final String NAMESPACE = "urn:iso:std:iso:20022:tech:xsd:pain.001.001.09";
  private static final String NO_NAME = "NOTPROVIDED";
  private static final int MAX_SUM_DIGITS = 18;
  private static final int MAX_SEPA_NAME_CHARS = 70;
  private static final Pattern IBAN =
      Pattern.compile("[A-Z]{2}(?!00|01|99)[0-9]{2}[A-Z0-9]{11,30}");
  private static final BigInteger IBAN_MODULUS = BigInteger.valueOf(97);
  private static final Pattern NOT_IN_XML = Pattern.compile("[\\p{Cc}\\uFFFE\\uFFFF]");
  private static final Pattern ACCENT = Pattern.compile("\\p{M}");
  private static final Pattern NOT_IN_SEPA = Pattern.compile("[^a-zA-Z0-9/?:().,'+ -]");

  private interface Content {
    void write() throws XMLStreamException;
  }

  private final XMLStreamWriter out;
  private final Debtor debtor;

  private TransferFile(XMLStreamWriter out, Debtor debtor) {
    this.out = out;
    this.debtor = debtor;
  }

  static byte[] write(String messageId, Instant now, Debtor debtor, List<Transfer> transfers) {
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

  private void document(String messageId, Instant now, List<Transfer> transfers)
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
          text("InitgPty/Nm", name(debtor.name()));
        });
    out.writeStartElement("PmtInf");
    text("PmtInfId", messageId);
    text("PmtMtd", "TRF");
    // Each transfer gets its own line on the statement, where it can be reconciled.
    text("BtchBookg", "false");
    totals(transfers);
    text("ReqdExctnDt/Dt", LocalDate.ofInstant(now, ZoneOffset.UTC).toString());
    text("Dbtr/Nm", name(debtor.name()));
    account("DbtrAcct", debtor.account());
    text("DbtrAgt/FinInstnId/BICFI", debtor.bic());
    for (Transfer transfer : transfers) {
      out.writeCharacters("\n");
      within("CdtTrfTxInf", () -> transfer(transfer.attempt(), transfer.decision()));
    }
    out.writeEndDocument();
  }

  private void totals(List<Transfer> transfers) throws XMLStreamException {
    text("NbOfTxs", Integer.toString(transfers.size()));
    BigDecimal sum =
        transfers.stream()
            .map(transfer -> amount(transfer.decision()))
            .reduce(BigDecimal.ZERO, BigDecimal::add);
    if (sum.precision() <= MAX_SUM_DIGITS) {
      text("CtrlSum", sum.toPlainString());
    }
  }

  private void transfer(Attempt attempt, Decision decision) throws XMLStreamException {
    within(
        "PmtId",
        () -> {
          text("InstrId", attempt.numberInHex());
          text("EndToEndId", attempt.reference());
        });
    within(
        "Amt/InstdAmt",
        () -> {
          out.writeAttribute("Ccy", decision.currency());
          out.writeCharacters(amount(decision).toPlainString());
        });
    text("Cdtr/Nm", name(Objects.requireNonNullElse(decision.payeeName(), NO_NAME)));
    account("CdtrAcct", decision.account());
    // Not every bank shows the payee the EndToEndId.
    text("RmtInf/Ustrd", attempt.reference());
  }

  private void account(String element, String account) throws XMLStreamException {
    text(element + (isIban(account) ? "/Id/IBAN" : "/Id/Othr/Id"), account);
  }

  /** One name that the bank cannot take would get the whole file refused. */
  private String name(String given) {
    String name = NOT_IN_XML.matcher(given).replaceAll(" ").strip();
    if (debtor.sepaCharacters()) {
      String bare = ACCENT.matcher(Normalizer.normalize(name, Normalizer.Form.NFKD)).replaceAll("");
      name = NOT_IN_SEPA.matcher(bare.replace("ß", "ss").replace('&', '+')).replaceAll(".");
      name = name.substring(0, Math.min(name.length(), MAX_SEPA_NAME_CHARS));
    }
    return name.isBlank() ? NO_NAME : name;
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

  private static BigDecimal amount(Decision decision) {
    return BigDecimal.valueOf(decision.amountMinor(), Decision.decimalsOf(decision.currency()));
  }

  /** A bank refuses a whole file for one IBAN whose check digits are wrong. */
  private static boolean isIban(String account) {
    if (!IBAN.matcher(account).matches()) {
      return false;
    }
    var digits = new StringBuilder();
    (account.substring(4) + account.substring(0, 4))
        .chars()
        .forEach(c -> digits.append(Character.digit(c, Character.MAX_RADIX)));
    return new BigInteger(digits.toString()).mod(IBAN_MODULUS).equals(BigInteger.ONE);
  }
}
