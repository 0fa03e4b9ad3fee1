package org.tallyway.reconcile;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.tallyway.csv.Amounts;
import org.tallyway.csv.Cells;
import org.tallyway.csv.Columns;

/** What the headings of a bank's CSV file mean. */
final class StatementColumns implements Columns {
  static final String AMOUNT = "amount";
  static final String AMOUNT_MINOR = "amount_minor";
  static final String GROSS = "gross";
  static final String NET = "net";

  /** A charge, which the amount may include. */
  static final String FEE = "fee";

  static final String DEBIT = "debit";
  static final String CREDIT = "credit";
  static final String CURRENCY = "currency";
  static final String DIRECTION = "direction";
  static final String STATUS = "status";
  static final String KIND = "kind";
  static final String BANK = "bank";

  /** An account that the heading calls the other party's. */
  static final String COUNTERPARTY = "counterparty account";

  /** The other party's name, or account. */
  static final String PARTY = "counterparty";

  /** The other party's account, or the statement's own. */
  static final String ACCOUNT = "account";

  /** Filled in only if the money came back. */
  static final String RETURN = "return";

  /** Words that the platform or the worker chose, which say nothing of the money. */
  static final String NAME = "name";

  /** The platform's words in a file that has a {@link #KIND}, and otherwise the bank's. */
  static final String REASON = "reason";

  /** The columns that may hold the amount. The first that a table has wins. */
  static final List<String> AMOUNTS = List.of(AMOUNT, AMOUNT_MINOR, DEBIT, CREDIT, GROSS, NET);

  static final String DATE = "date";

  private static final String TEXT = "text";
  private static final Set<String> REPEATABLE =
      Set.of(CURRENCY, FEE, STATUS, COUNTERPARTY, PARTY, ACCOUNT, RETURN, NAME, REASON, TEXT, DATE);
  private static final Map<String, String> BY_KEY = headings();
  private static final Pattern OF_STATUS =
      Pattern.compile(
          "(payment|payout|transfer|transaction|booking)?(status|state|sts|result|outcome|statut|[eé]tat|estado|stato|zustand|toestand)(code)?");
  private static final Pattern REFERENCE = Pattern.compile("(?i)TW[0-9A-F]{6}-");

  /**
   * A heading's currency, as in {@code Amount (EUR)}, {@code Amount in €} or {@code EUR amount}.
   */
  private static final Pattern UNIT =
      Pattern.compile("(?i)(?<![a-z])(?:in[ _])?([a-z]{3}|\\p{Sc})(?![a-z])");

  /** Not as in "Mandate" or "Update". */
  private static final Pattern WORD_DATE = Pattern.compile("(?<!\\p{L})(?i:date)|Date");

  private static final Pattern DECIMALS = Pattern.compile("[.,][0-9]");

  @Override
  public Optional<String> named(String heading) {
    String key = Columns.key(heading);
    return Optional.ofNullable(BY_KEY.get(key))
        .or(
            () ->
                unitIn(heading)
                    .map(
                        unit ->
                            BY_KEY.get(Columns.key(Cells.word(heading).replace(unit.group(), ""))))
                    .filter(column -> AMOUNTS.contains(column) || column.equals(FEE)))
        .or(() -> Optional.of(STATUS).filter(_ -> isOwnStatus(heading) || key.endsWith(STATUS)))
        .or(() -> Optional.of(RETURN).filter(_ -> BankWords.tellOfReturn(heading)))
        .or(() -> Optional.of(NAME).filter(_ -> key.endsWith(NAME)))
        .or(() -> Optional.of(DATE).filter(_ -> key.endsWith(DATE) || key.endsWith("datum")));
  }

  @Override
  public boolean mayRepeat(String column) {
    return REPEATABLE.contains(column);
  }

  /** It needs an amount, and one more known thing, which may be the amount's currency. */
  @Override
  public boolean isHeader(List<String> cells) {
    Set<String> known = known(cells);
    boolean hasUnit =
        cells.stream()
            .anyMatch(
                cell ->
                    named(cell).filter(AMOUNTS::contains).isPresent() && unitIn(cell).isPresent());
    return AMOUNTS.stream().anyMatch(known::contains)
        && (known.size() >= FEWEST
            || (cells.size() >= FEWEST
                && (known.size() > 1 || hasUnit)
                && cells.stream().flatMapToInt(String::chars).noneMatch(Character::isDigit)));
  }

  /** A debit that nobody decided has no reference either, so a row with an amount needs more. */
  @Override
  public boolean mayBeInOtherTable(List<String> headings, List<String> row) {
    return row.stream().noneMatch(StatementColumns::holdsReference)
        && (AMOUNTS.stream().noneMatch(known(headings)::contains)
            || row.stream().anyMatch(BankWords::nameBalance)
            || headsTotals(headings));
  }

  /** What went in and out of the account in all, with nothing that describes one transfer. */
  private boolean headsTotals(List<String> headings) {
    Set<String> known = known(headings);
    return known.containsAll(Set.of(DEBIT, CREDIT))
        && Stream.of(TEXT, PARTY, COUNTERPARTY).noneMatch(known::contains)
        && (!known.contains(DATE)
            || headings.stream().filter(BankWords::tellOfBalance).count() > 1);
  }

  /** Banks put the account, the period and balances above the header. */
  @Override
  public boolean isData(String line, long filled, long headings) {
    return holdsReference(line)
        || (filled >= headings
            && Columns.super.isData(line, filled, headings)
            && !BankWords.tellOfBalance(line));
  }

  /** An account's number may stand in the amount's place, and so may a balance. */
  @Override
  public boolean isRow(List<String> headings, List<String> cells) {
    long filled = Columns.filled(cells);
    boolean asWide = filled >= FEWEST && cells.size() >= Columns.filled(headings);
    boolean nearlyFull = filled >= Columns.filled(headings) - 1;
    return cells.stream().noneMatch(BankWords::tellOfBalance)
        && under(headings, cells, AMOUNTS)
            .filter(Amounts::isNumber)
            .anyMatch(
                amount ->
                    Amounts.isNegative(amount) || (asWide && (nearlyFull || isMoney(amount))));
  }

  @Override
  public boolean holdsValues(List<String> headings, List<String> cells) {
    return under(headings, cells, AMOUNTS).anyMatch(Amounts::isNumber)
        || cells.stream().anyMatch(StatementColumns::isMoney);
  }

  /** A number that is written as no count, code or account is. */
  private static boolean isMoney(String cell) {
    return Amounts.isNumber(cell) && (Amounts.isNegative(cell) || DECIMALS.matcher(cell).find());
  }

  @Override
  public String example() {
    return "reference,amount,currency,account";
  }

  /** Whether a heading names the transfer's own status, and not that of something else. */
  static boolean isOwnStatus(String heading) {
    return OF_STATUS.matcher(Columns.key(heading)).matches();
  }

  /** Whether the heading of a {@link #DATE} column says so in a word of its own. */
  static boolean surelyNamesDate(String heading) {
    return DATE.equals(BY_KEY.get(Columns.key(heading))) || WORD_DATE.matcher(heading).find();
  }

  static boolean holdsReference(String text) {
    return REFERENCE.matcher(text).find();
  }

  /** The currency that an amount's heading names, unless by a sign that several have. */
  static Optional<String> currencyIn(String heading) {
    return unitIn(heading)
        .map(unit -> unit.group(1).toUpperCase(Locale.ROOT).replace("€", "EUR"))
        .filter(Cells::isCurrency);
  }

  private static Optional<MatchResult> unitIn(String heading) {
    return UNIT.matcher(Cells.word(heading))
        .results()
        .filter(
            unit ->
                unit.group(1).length() == 1
                    || Cells.isCurrency(unit.group(1).toUpperCase(Locale.ROOT)))
        .findFirst();
  }

  private static Map<String, String> headings() {
    var names = new HashMap<String, String>();
    Map.ofEntries(
            Map.entry(AMOUNT, "amount,betrag,montant,bedrag,importe,importo,kwota"),
            Map.entry(AMOUNT_MINOR, AMOUNT_MINOR),
            Map.entry(GROSS, "gross,gross amount,brutto,brut,bruto"),
            Map.entry(NET, "net,net amount,netto"),
            Map.entry(
                FEE,
                "fee,fees,fee amount,total fee,total fees,charge,charges,commission,gebühr,gebühren,entgelt,frais,kosten"),
            Map.entry(DEBIT, "debit,débit,debit amount,paid out,money out,withdrawals,soll"),
            Map.entry(CREDIT, "credit,crédit,credit amount,paid in,money in,deposits,haben"),
            Map.entry(CURRENCY, "currency,ccy,currency code,währung,waehrung,devise,munt,moneda"),
            Map.entry(
                DIRECTION,
                "direction,debit/credit,credit/debit,CdtDbtInd,D/C,C/D,Dr/Cr,Cr/Dr,debit/credit indicator,credit/debit indicator,Soll/Haben,Af Bij"),
            Map.entry(
                ACCOUNT,
                "account,iban,account number,account no,konto,kontonummer,kontonummer/iban,rekening"),
            Map.entry(COUNTERPARTY, "tegenrekening,gegenkonto,to account,destination account"),
            Map.entry(NAME, "id,worker,ref"),
            Map.entry(REASON, REASON),
            Map.entry(
                TEXT,
                "reference,payment reference,description,text,details,narrative,memo,purpose,type,verwendungszweck,buchungstext,omschrijving,libellé"),
            Map.entry(DATE, "datum,buchungstag"),
            Map.entry(KIND, KIND),
            Map.entry(BANK, BANK))
        .forEach(
            (column, list) ->
                List.of(list.split(",", -1)).forEach(name -> names.put(Columns.key(name), column)));
    for (String party :
        List.of(
            "counterparty",
            "payee",
            "beneficiary",
            "creditor",
            "recipient",
            "partner",
            "empfänger")) {
      names.put(party, PARTY);
      for (String account : List.of("account", "iban", "accountnumber", "accountiban")) {
        names.put(party + account, COUNTERPARTY);
        names.put(account + party, COUNTERPARTY);
      }
    }
    return Map.copyOf(names);
  }
}
