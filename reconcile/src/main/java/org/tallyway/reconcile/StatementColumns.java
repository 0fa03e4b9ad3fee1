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
import org.tallyway.reconcile.TableLayout.Role;
import org.tallyway.runtime.json.Codes;

/** Finds a statement's header, by the headings that the manual lists or a person has explained. */
final class StatementColumns implements Columns {
  // Besides these, a column is named by its role's code.
  static final String GROSS = "gross";
  static final String NET = "net";

  /** An account that the heading calls the other party's. */
  static final String COUNTERPARTY = "counterparty account";

  /** The other party's name, or account. */
  static final String PARTY = "counterparty";

  /** Words that the platform or the worker chose. */
  static final String NAME = "name";

  /** The other party's account, or the statement's own. */
  static final String ACCOUNT = Codes.of(Role.ACCOUNT);

  static final String TEXT = Codes.of(Role.TEXT);
  private static final String DATE = Codes.of(Role.DATE);
  private static final String DEBIT = Codes.of(Role.DEBIT);
  private static final String CREDIT = Codes.of(Role.CREDIT);
  private static final String FEE = Codes.of(Role.FEE);

  /** The columns that may hold the amount. The first that a table has wins. */
  static final List<String> AMOUNTS =
      List.of(Codes.of(Role.AMOUNT), Codes.of(Role.AMOUNT_MINOR), DEBIT, CREDIT, GROSS, NET);

  private static final Map<String, String> BY_KEY = headings();
  private static final Pattern OF_STATUS =
      Pattern.compile(
          "(payment|payout|transfer|transaction|booking)?(status|state|sts|result|outcome|statut|[eé]tat|estado|stato|zustand|toestand)(code)?");
  private static final String PARTIES =
      "counterparty,payee,beneficiary,creditor,recipient,partner,empfänger";
  private static final Pattern PARTYS_NAME =
      Pattern.compile("(" + PARTIES.replace(',', '|') + "|worker)?name");
  private static final Pattern OF_VALUE_DATE =
      Pattern.compile("value|valeur|valor|valuta|wert|rentedatum");
  private static final Pattern REFERENCE = Pattern.compile("(?i)TW[0-9A-F]{6}-");

  /**
   * A heading's currency, as in {@code Amount (EUR)}, {@code Amount in €} or {@code EUR amount}.
   */
  private static final Pattern UNIT =
      Pattern.compile("(?i)(?<![a-z])(?:in[ _])?([a-z]{3}|\\p{Sc})(?![a-z])");

  private static final Pattern DECIMALS = Pattern.compile("[.,][0-9]");

  /** By their headings' keys. */
  private final Map<String, Role> explained;

  StatementColumns(Map<String, Role> explained) {
    this.explained = explained;
  }

  @Override
  public Optional<String> named(String heading) {
    return Optional.ofNullable(explained.get(Columns.key(heading)))
        .filter(_ -> !heading.isBlank())
        .map(Codes::of)
        .or(() -> listed(heading));
  }

  /** Goes by the first date column, as each row does. */
  static boolean isDatedByValue(TableLayout layout) {
    return layout.columns().stream()
        .filter(column -> column.holds() == Role.DATE)
        .limit(1)
        .anyMatch(column -> OF_VALUE_DATE.matcher(Columns.key(column.heading())).find());
  }

  /** The column that the manual gives for a heading. */
  static Optional<String> listed(String heading) {
    String key = Columns.key(heading);
    return Optional.ofNullable(BY_KEY.get(key))
        .or(
            () ->
                unitIn(heading)
                    .map(
                        unit ->
                            BY_KEY.get(Columns.key(Cells.word(heading).replace(unit.group(), ""))))
                    .filter(column -> AMOUNTS.contains(column) || column.equals(FEE)))
        .or(() -> Optional.of(Codes.of(Role.STATUS)).filter(_ -> isOwnStatus(heading)))
        .or(() -> Optional.of(NAME).filter(_ -> PARTYS_NAME.matcher(key).matches()));
  }

  /** A {@link TableLayout} has the rules for repeated columns. */
  @Override
  public boolean mayRepeat(String column) {
    return true;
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
            || row.stream().anyMatch(cell -> BankWords.label(cell).isPresent())
            || headsTotals(headings));
  }

  /** What went in and out of the account in all, with nothing that describes one transfer. */
  private boolean headsTotals(List<String> headings) {
    Set<String> known = known(headings);
    return known.containsAll(Set.of(DEBIT, CREDIT))
        && Stream.of(TEXT, PARTY, COUNTERPARTY).noneMatch(known::contains)
        && (!known.contains(DATE)
            || headings.stream().filter(StatementColumns::tellsOfFigure).count() > 1);
  }

  /** Banks put the account, the period and balances above the header. */
  @Override
  public boolean isData(String line, long filled, long headings) {
    return holdsReference(line)
        || (filled >= headings
            && Columns.super.isData(line, filled, headings)
            && !tellsOfFigure(line));
  }

  /** An account's number may stand in the amount's place, and so may a balance. */
  @Override
  public boolean isRow(List<String> headings, List<String> cells) {
    long filled = Columns.filled(cells);
    boolean asWide = filled >= FEWEST && cells.size() >= Columns.filled(headings);
    boolean nearlyFull = filled >= Columns.filled(headings) - 1;
    return cells.stream().noneMatch(StatementColumns::tellsOfFigure)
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

  private static boolean tellsOfFigure(String text) {
    return BankWords.likelyLabel(text).isPresent();
  }

  /** A number that is written as no count, code or account is. */
  private static boolean isMoney(String cell) {
    return Amounts.isNumber(cell) && (Amounts.isNegative(cell) || DECIMALS.matcher(cell).find());
  }

  @Override
  public String example() {
    return "reference,amount,currency,account, or name its amount, account and date with `tallyway profile --column`";
  }

  /** Whether a heading names the transfer's own status, and not that of something else. */
  static boolean isOwnStatus(String heading) {
    return OF_STATUS.matcher(Columns.key(heading)).matches();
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
            Map.entry(Codes.of(Role.AMOUNT), "amount,betrag,montant,bedrag,importe,importo,kwota"),
            Map.entry(Codes.of(Role.AMOUNT_MINOR), "amount_minor"),
            Map.entry(GROSS, "gross,gross amount,brutto,brut,bruto"),
            Map.entry(NET, "net,net amount,netto"),
            Map.entry(
                FEE,
                "fee,fees,fee amount,total fee,total fees,charge,charges,commission,gebühr,gebühren,entgelt,frais,kosten"),
            Map.entry(DEBIT, "debit,débit,debit amount,paid out,money out,withdrawals,soll"),
            Map.entry(CREDIT, "credit,crédit,credit amount,paid in,money in,deposits,haben"),
            Map.entry(
                Codes.of(Role.CURRENCY),
                "currency,ccy,currency code,währung,waehrung,devise,munt,moneda"),
            Map.entry(
                Codes.of(Role.DIRECTION),
                "direction,debit/credit,credit/debit,CdtDbtInd,D/C,C/D,Dr/Cr,Cr/Dr,debit/credit indicator,credit/debit indicator,Soll/Haben,Af Bij"),
            Map.entry(
                ACCOUNT,
                "account,iban,account number,account no,konto,kontonummer,kontonummer/iban,iban/kontonummer,rekening"),
            Map.entry(COUNTERPARTY, "tegenrekening,gegenkonto,to account,destination account"),
            Map.entry(
                Codes.of(Role.OWN_ACCOUNT),
                "own account,own iban,auftragskonto,iban auftragskonto"),
            Map.entry(NAME, "id,worker,ref"),
            Map.entry(Codes.of(Role.BALANCE), "balance,running balance,saldo,solde"),
            Map.entry(
                TEXT,
                "reference,payment reference,description,text,details,narrative,memo,purpose,reason,type,bic,verwendungszweck,buchungstext,umsatzart,kundenreferenz,omschrijving,libellé"),
            Map.entry(
                DATE,
                "date,booking date,transaction date,value date,datum,buchungstag,buchungsdatum,wert,wertstellung"),
            Map.entry(Codes.of(Role.KIND), "kind"),
            Map.entry(Codes.of(Role.BANK), "bank"))
        .forEach(
            (column, list) ->
                List.of(list.split(",", -1)).forEach(name -> names.put(Columns.key(name), column)));
    for (String party : PARTIES.split(",", -1)) {
      names.put(party, PARTY);
      for (String account : List.of("account", "iban", "accountnumber", "accountiban")) {
        names.put(party + account, COUNTERPARTY);
        names.put(account + party, COUNTERPARTY);
      }
    }
    return Map.copyOf(names);
  }
}
