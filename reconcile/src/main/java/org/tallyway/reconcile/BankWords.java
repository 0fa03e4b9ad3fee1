package org.tallyway.reconcile;

import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.tallyway.csv.Columns;
import org.tallyway.reconcile.TableLayout.Meaning;

/**
 * The words of banks. The manual lists those that have a meaning. The others only prompt a {@link
 * Proposal}'s questions, or leave a credit to a person.
 */
final class BankWords {
  private static final Set<String> PAID =
      words(
          "book booked complete completed executed paid settled success successful succeeded processed posted cleared done ok acsc accc gebucht ausgeführt geboekt uitgevoerd comptabilisé exécuté ejecutado eseguito");
  private static final Set<String> WAITING = words("pending pdng info futr scheduled vorgemerkt");
  private static final Set<String> FAILED =
      words("rejected rjct declined failed cancelled canceled");
  private static final Set<String> DEBIT = words("d dr db dbit debit débit out outgoing s soll af");
  private static final Set<String> CREDIT =
      words("c cr crdt credit crédit in incoming inbound received deposit h haben gutschrift bij");

  private static final String BALANCE = "(balance|saldo|kontostand|solde)";
  private static final String DATED = "(on|at|asof|am|vom|au|per)?";
  private static final Pattern OPENING =
      Pattern.compile(
          "((opening|starting|previous|anfangs|alter|begin|ancien)%1$s|%1$s(initial|broughtforward))%2$s"
              .formatted(BALANCE, DATED));
  private static final Pattern CLOSING =
      Pattern.compile(
          "((closing|ending|end|neuer|eind|nouveau)%1$s|%1$s(final|carriedforward))%2$s"
              .formatted(BALANCE, DATED));
  private static final Pattern ANY_BALANCE = Pattern.compile(BALANCE + DATED);
  private static final Set<String> TOTAL = words("total totals sum summe totaal");

  /** The words that surely tell of a return, as patterns with a space between them. */
  static final String RETURNED =
      "return(s|ed)? rtn refund(s|ed)? revers(al|ed) reverted recall(ed)? bounced charge\\s?back reject(ed|ion)? fail(ed|ure) unpaid r(ü|ue)ck(überweisung|ueberweisung|gabe|buchung|lastschrift) retour(e|en|n[ée]e?|betaling|boeking|overboeking)? storn(o|os|i|ato|ata|iert|ierung|obuchung|ering|eerd) terugboeking rejet remboursement devoluci[oó]n devuelt[oa] teruggestort sent\\sback zwrot";

  private static final Pattern RETURN =
      Pattern.compile("(?iU)\\b(" + RETURNED.replace(' ', '|') + ")(?!\\p{L})");

  private static final Pattern STOPPED =
      Pattern.compile(
          "(?iU)\\b(cancell?(ed|ation)|void(ed)?|declined|blocked|pending|on hold|error|vorgemerkt|abgelehnt|fehlgeschlagen|fehler|geweigerd|geannuleerd|refusé|annulé|erreur|rechazad[oa]|anulad[oa]|respinto|annullato)\\b");

  /** The commonest of ISO 20022's reasons for a return or a rejection. */
  private static final Pattern REASON_CODE =
      Pattern.compile(
          "(?<!\\p{Alnum})((?i:AC|AG|AM|BE|FF|MD|MS|RC|RR)[01]\\d(?![ -]\\p{XDigit}{4}\\b)|RJCT|RRTN|DUPL|FOCR|NARR|CUST)(?!\\p{Alnum})");

  private static final Pattern FEE =
      Pattern.compile(
          "(?iU)\\b(fees?|charges?(?!\\s?back)|commissions?|\\w*geb(ü|ue)hr(en)?\\w*|\\w*entgelte?|\\w*kosten|frais|comisi[oó]n|commissione)\\b");

  /** The words and codes for a duplicate, a reversal, and money that its payer recalled. */
  private static final Pattern REPEAT =
      Pattern.compile(
          "(?iU)\\b(dupli[ck]a+[td]\\w*|doubl(e|on)|doppel(t\\w*|\\w*ung)|dubbele?|twice|recall\\w*|revers(als?|ed?)|r(ü|ue)ckruf\\w*|zur(ü|ue)ckgerufen|storn(o|iert|ierung|obuchung)|rappel|AM05|DUPL|FOCR|R06|R24)\\b");

  private static final Pattern LIKE_BALANCE =
      Pattern.compile("(?iU)\\b(bal(ance)?|\\w*saldo|solde|kontostand)\\b");
  private static final Pattern LIKE_TOTAL =
      Pattern.compile("(?iU)\\b(\\w*tota(a?le?s?|ux)|sum|\\w*summen?|\\w*gesamt\\w*|som|somme)\\b");

  /** No, or no money. */
  private static final Pattern NOTHING =
      Pattern.compile("0*|no?|f|false|none|null|na|nein|non|nee|[a-z]{3}000+|000+[a-z]{3}");

  private BankWords() {}

  static Optional<Meaning> status(String cell) {
    String key = Columns.key(cell);
    return when(PAID.contains(key), Meaning.BOOKED)
        .or(() -> when(WAITING.contains(key), Meaning.PENDING))
        .or(() -> when(FAILED.contains(key), Meaning.FAILED));
  }

  /** Such as "Umsatz gebucht". It has no meaning by itself, since another word may be "not". */
  static boolean isPhraseWithStatus(String cell) {
    return cell.chars().noneMatch(Character::isDigit)
        && Stream.of(cell.split(" ", -1)).anyMatch(word -> status(word).isPresent());
  }

  static Optional<Meaning> direction(String cell) {
    String key = Columns.key(cell);
    return when(DEBIT.contains(key), Meaning.DEBIT)
        .or(() -> when(CREDIT.contains(key), Meaning.CREDIT));
  }

  static Optional<Meaning> label(String words) {
    String key = Columns.key(words);
    return when(OPENING.matcher(key).matches(), Meaning.OPENING_BALANCE)
        .or(() -> when(CLOSING.matcher(key).matches(), Meaning.CLOSING_BALANCE))
        .or(() -> when(ANY_BALANCE.matcher(key).matches(), Meaning.BALANCE))
        .or(() -> when(TOTAL.contains(key), Meaning.TOTAL));
  }

  static Optional<Meaning> likelyLabel(String text) {
    return when(has(LIKE_BALANCE, text), Meaning.BALANCE)
        .or(() -> when(has(LIKE_TOTAL, text), Meaning.TOTAL));
  }

  static boolean meanNothing(String cell) {
    return NOTHING.matcher(Columns.key(cell)).matches();
  }

  /** Whether the words may say that a transfer was held up, stopped or sent back. */
  static boolean tellOfTrouble(String text) {
    return tellOfReturn(text) || has(STOPPED, text);
  }

  static boolean tellOfReturn(String text) {
    return has(RETURN, text) || holdReasonCode(text);
  }

  static boolean holdReasonCode(String text) {
    return has(REASON_CODE, text);
  }

  static boolean tellOfFee(CharSequence text) {
    return has(FEE, text);
  }

  /** Whether a credit may be undoing a repeat, which leaves the payment itself with its payee. */
  static boolean tellOfRepeat(CharSequence text) {
    return has(REPEAT, text);
  }

  private static boolean has(Pattern words, CharSequence text) {
    return words.matcher(text.toString().replace('_', ' ')).find();
  }

  private static Optional<Meaning> when(boolean holds, Meaning meaning) {
    return holds ? Optional.of(meaning) : Optional.empty();
  }

  private static Set<String> words(String list) {
    return Set.of(list.split(" ", -1));
  }
}
