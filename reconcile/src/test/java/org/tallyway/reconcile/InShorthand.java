package org.tallyway.reconcile;

import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.tallyway.testkit.MemoryKeyValue;

/**
 * Reconciles statements that are written in shorthand, such as {@code 053 day=2 number=7; debit 4
 * id=D1; credit 4 reason=AC04}. Days are those of January 1970, and the first was a Thursday.
 *
 * <p>A statement is a {@code 052}, {@code 053}, {@code 054} or {@code table}. A camt.053 opens
 * where its account's last one closed, unless it says. A plus joins two statements in one file.
 */
abstract class InShorthand extends OnPaper {
  static final String FILE = "TW19700101-00112233445566FF";

  /** What {@code --record} and {@code --settle} would have written in all runs. */
  final Set<String> written = new TreeSet<>();

  private final Map<String, BigDecimal> balances = new HashMap<>();
  private int names;

  private record Words(List<String> all) {
    Words(String text) {
      this(List.of(text.strip().split(" +", -1)));
    }

    boolean has(String word) {
      return all.contains(word) || !get(word, "").isEmpty();
    }

    String get(String name, String usual) {
      return all.stream()
          .filter(word -> word.startsWith(name + "="))
          .map(word -> word.substring(name.length() + 1))
          .findFirst()
          .orElse(usual);
    }

    boolean isDebit() {
      return all.getFirst().equals("debit");
    }

    BigDecimal signed() {
      return new BigDecimal((isDebit() ? "-" : "") + get("amount", all.get(1)));
    }

    String reference() {
      return has("noref") || has("sum") ? "" : "@" + get("ref", all.get(1));
    }

    String account() {
      return has("noaccount") || has("sum") ? "" : get("account", "00" + all.get(1));
    }

    String own() {
      return get("named", "DE0012345678901234567" + get("own", "1"));
    }
  }

  @BeforeEach
  void startAfresh() {
    memory = new MemoryKeyValue();
    balances.clear();
    written.clear();
    LongStream.range(0, 100)
        .forEach(slot -> seals.put(slot, Instant.parse("1970-01-01T13:00:00Z")));
  }

  /**
   * Gives the last one's findings, without their lines. One that is {@code unread} is only made.
   */
  List<String> read(String... statements) throws IOException {
    List<String> findings = List.of();
    for (String statement : statements) {
      String text = print(statement);
      findings = statement.contains("unread") ? findings : reconcile(text);
    }
    return findings;
  }

  List<String> reconcile(String text) throws IOException {
    List<String> findings = csv(text);
    written.addAll(returns);
    unsettled.forEach(slot -> written.add(slot + " paid"));
    return findings.stream()
        .map(its -> its.replaceFirst(" \\w+", "").replace(" null", ""))
        .toList();
  }

  String print(String file) {
    List<List<Words>> statements =
        Stream.of(file.split(" \\+ ", -1))
            .map(its -> Stream.of(its.split(";", -1)).map(Words::new).toList())
            .toList();
    String form = statements.getFirst().getFirst().all().getFirst();
    if (form.equals("table")) {
      return table(statements.getFirst());
    }
    String body = statements.stream().map(this::statement).collect(Collectors.joining());
    return tag("Document/BkToCstmr" + byForm(form, "AcctRpt", "Stmt", "DbtCdtNtfctn"), body);
  }

  private static String byForm(String form, String... choices) {
    return choices[Integer.parseInt(form) - 52];
  }

  private static String table(List<Words> lines) {
    Words head = lines.getFirst();
    var table =
        new StringBuilder(head.has("own") ? "iban," : "")
            .append(head.has("valued") ? "value " : "")
            .append("date,reference,counterparty iban,amount,direction,currency,status,balance");
    var balance = new BigDecimal(head.get("opening", "0"));
    for (Words row : lines.subList(1, lines.size())) {
      balance = balance.add(row.signed());
      table
          .append('\n')
          .append(head.has("own") ? (row.has("own") ? row : head).own() + "," : "")
          .append(
              String.join(
                  ",",
                  row.has("undated")
                      ? ""
                      : (date(row.get("day", head.get("day", "1"))) + " " + row.get("at", ""))
                          .strip(),
                  row.reference() + " " + row.get("text", ""),
                  row.account(),
                  row.signed().abs().toString(),
                  row.all().getFirst(),
                  "EUR",
                  row.get("status", "booked"),
                  row.get("balance", head.has("opening") ? balance.toString() : "")));
    }
    return table.toString();
  }

  private String statement(List<Words> lines) {
    Words head = lines.getFirst();
    String form = head.all().getFirst();
    String first = date(head.get("day", "1"));
    String last = date(head.get("to", head.get("day", "1")));
    List<Words> entries = lines.subList(1, lines.size());
    var xml =
        new StringBuilder(
            tag("Id", head.get("id", "S" + names++)) + tag("ElctrncSeqNb", head.get("number", "")));
    if (!form.equals("054") && !head.has("noperiod")) {
      xml.append(
          tag(
              "FrToDt",
              tag("FrDtTm", first + "T" + head.get("from", "00:00:00") + "Z")
                  + tag("ToDtTm", last + "T" + head.get("until", "23:59:59") + "Z")));
    }
    xml.append(tag("Acct/Id/IBAN", head.own()));
    if (form.equals("053")) {
      var opening =
          new BigDecimal(
              head.get(
                  "opening", balances.getOrDefault(head.own(), new BigDecimal(900)).toString()));
      BigDecimal closing =
          entries.stream()
              .filter(its -> !its.has("status"))
              .map(Words::signed)
              .reduce(opening, BigDecimal::add);
      balances.put(head.own(), closing);
      xml.append(balance("OPBD", opening, first)).append(balance("CLBD", closing, last));
    }
    entries.forEach(entry -> xml.append(entryOf(entry, head)));
    return tag(byForm(form, "Rpt", "Stmt", "Ntfctn"), xml.toString());
  }

  private static String balance(String type, BigDecimal amount, String day) {
    return tag("Bal", tag("Tp/CdOrPrtry/Cd", type) + money(amount) + tag("Dt/Dt", day));
  }

  private String entryOf(Words entry, Words head) {
    String day = date(entry.get("day", head.get("day", "1")));
    String details =
        tag("Refs/EndToEndId", entry.reference())
            + tag("RltdPties/CdtrAcct/Id/Othr/Id", entry.account())
            + tag("RltdAgts/CdtrAgt/FinInstnId/ClrSysMmbId/MmbId", entry.get("routing", ""))
            + tag("RltdAgts/CdtrAgt/FinInstnId/BICFI", entry.get("bic", ""))
            + tag("RtrInf/Rsn/Cd", entry.get("reason", ""))
            + tag("AddtlTxInf", entry.get("text", ""));
    String booked =
        entry.has("at") ? tag("DtTm", day + "T" + entry.get("at", "") + ":00Z") : tag("Dt", day);
    return "\n"
        + tag(
            "Ntry",
            money(entry.signed())
                + tag("RvslInd", entry.has("reversal") ? "true" : "")
                + tag("Sts", entry.get("status", "BOOK"))
                + tag("BookgDt", entry.has("undated") ? "" : booked)
                + tag("ValDt/Dt", entry.has("value") ? date(entry.get("value", "")) : "")
                + tag("AcctSvcrRef", entry.get("id", "E" + names++))
                + tag("BkTxCd/Domn/Fmly/SubFmlyCd", entry.get("code", ""))
                + tag(
                    "NtryDtls",
                    tag("Btch/PmtInfId", entry.get("batch", "").replace("FILE", FILE))
                        + tag("TxDtls", details)));
  }

  private static String money(BigDecimal signed) {
    return "<Amt Ccy='EUR'>"
        + signed.abs()
        + "</Amt>"
        + tag("CdtDbtInd", signed.signum() < 0 ? "DBIT" : "CRDT");
  }

  private static String date(String day) {
    return LocalDate.EPOCH.plusDays(Long.parseLong(day) - 1).toString();
  }

  private static String tag(String path, String content) {
    String xml = content;
    for (String name : List.of(path.split("/", -1)).reversed()) {
      xml = xml.isEmpty() ? "" : "<%1$s>%2$s</%1$s>".formatted(name, xml);
    }
    return xml;
  }
}
