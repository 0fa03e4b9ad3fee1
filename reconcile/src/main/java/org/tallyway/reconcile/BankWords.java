package org.tallyway.reconcile;

import java.util.Set;
import java.util.regex.Pattern;
import org.tallyway.csv.Columns;
import org.tallyway.reconcile.Booking.Movement;

/**
 * The words in which banks say what became of money. No list is complete, so only the words for
 * "paid", "debit", "balance" and "total" ever help a line to pass.
 */
public final class BankWords {
  private static final Set<String> PAID =
      words(
          "book booked complete completed executed paid settled success successful succeeded processed posted cleared done ok acsc accc gebucht ausgeführt geboekt uitgevoerd comptabilisé exécuté ejecutado eseguito");

  private static final Set<String> WAITING = words("pending pdng info futr scheduled vorgemerkt");
  private static final Set<String> FAILED =
      words("rejected rjct declined failed cancelled canceled");

  private static final Set<String> DEBIT = words("d dr db dbit debit débit out outgoing s soll af");
  private static final Set<String> CREDIT =
      words("c cr crdt credit crédit in incoming inbound received deposit h haben gutschrift bij");
  private static final Set<String> NO = words("no n false none na nein non nee");

  /**
   * The words that surely tell of a return, as patterns with a space between them. A worker's
   * pasted line is doubted for these and for looser ones.
   */
  public static final String RETURNED =
      "return(s|ed)? rtn refund(s|ed)? revers(al|ed) reverted recall(ed)? bounced charge\\s?back reject(ed|ion)? fail(ed|ure) unpaid r(ü|ue)ck(überweisung|ueberweisung|gabe|buchung|lastschrift) retour(e|en|n[ée]e?|betaling|boeking|overboeking)? storn(o|os|i|ato|ata|iert|ierung|obuchung|ering|eerd) terugboeking rejet remboursement devoluci[oó]n devuelt[oa] teruggestort sent\\sback zwrot";

  private static final Pattern RETURN =
      Pattern.compile("(?iU)\\b(" + RETURNED.replace(' ', '|') + ")(?!\\p{L})");

  private static final Pattern INCOMING =
      Pattern.compile(
          "(?iU)\\b(received|incoming|inbound|\\w*eingang|\\w*gutschrift|reçu|ontvangen|bijschrijving|abono|accredito|(transfer|money|paid) in$)\\b");

  private static final Pattern STOPPED =
      Pattern.compile(
          "(?iU)\\b(cancell?(ed|ation)|void(ed)?|declined|blocked|pending|on hold|error|vorgemerkt|abgelehnt|fehlgeschlagen|fehler|geweigerd|geannuleerd|refusé|annulé|erreur|rechazad[oa]|anulad[oa]|respinto|annullato)\\b");

  private static final Pattern FEE =
      Pattern.compile(
          "(?iU)\\b(fees?|charges?(?!\\s?back)|commissions?|\\w*geb(ü|ue)hr(en)?\\w*|\\w*entgelte?|\\w*kosten|frais|comisi[oó]n|commissione)\\b");

  /** With ISO 20022's codes for a duplicate, and for money that its payer recalled. */
  private static final Pattern REPEAT =
      Pattern.compile(
          "(?iU)\\b(duplicat(ed?|ion|[oa])|duplicad[oa]|doublon|doppel(t\\w*|\\w*ung)|dubbele?|twice|AM05|DUPL|FOCR)\\b");

  private static final Pattern BALANCE =
      Pattern.compile("(?iU)\\b(balance|\\w*saldo|solde|kontostand|totals?)\\b");

  private static final Pattern TOTAL =
      Pattern.compile("(?iU)\\b(\\w*tota(a?le?s?|ux)|sum|\\w*summen?|\\w*gesamt\\w*|som|somme)\\b");

  private static final Pattern NAME_OF_BALANCE =
      Pattern.compile("(opening|closing|starting|ending|anfangs|end)?(balance|saldo)|totals?|sum");

  /** No money, in a currency. */
  private static final Pattern ZERO = Pattern.compile("[a-z]{3}000+|000+[a-z]{3}");

  private BankWords() {}

  static boolean meanPaid(String status) {
    return PAID.contains(Columns.key(status));
  }

  static boolean meanNotBooked(String status) {
    return WAITING.contains(Columns.key(status)) || meanFailed(status);
  }

  static boolean meanFailed(String status) {
    return FAILED.contains(Columns.key(status));
  }

  /** Whether a cell is empty, or says no or zero. */
  static boolean meanNothing(String cell) {
    String key = Columns.key(cell);
    return key.chars().allMatch(c -> c == '0') || NO.contains(key) || ZERO.matcher(key).matches();
  }

  static boolean sayNo(String cell) {
    return NO.contains(Columns.key(cell));
  }

  /** Whether the words say that a transfer was stopped or held up. */
  static boolean tellOfStop(String text) {
    return STOPPED.matcher(text.replace('_', ' ')).find();
  }

  static boolean tellOfReturn(CharSequence text) {
    return RETURN.matcher(text.toString().replace('_', ' ')).find();
  }

  static boolean tellOfFee(CharSequence text) {
    return FEE.matcher(text.toString().replace('_', ' ')).find();
  }

  /** Whether a credit may be undoing a repeat, which leaves the payment itself with its payee. */
  static boolean tellOfRepeat(CharSequence text) {
    return REPEAT.matcher(text.toString().replace('_', ' ')).find();
  }

  static boolean tellOfCredit(String cell) {
    return direction(cell) == Movement.CREDIT || INCOMING.matcher(cell).find();
  }

  static boolean tellOfBalance(String text) {
    return BALANCE.matcher(text).find();
  }

  static boolean tellOfTotal(String text) {
    return TOTAL.matcher(text).find();
  }

  static boolean nameBalance(String cell) {
    return NAME_OF_BALANCE.matcher(Columns.key(cell)).matches();
  }

  static Movement direction(String cell) {
    String key = Columns.key(cell);
    if (DEBIT.contains(key)) {
      return Movement.PAY;
    }
    return CREDIT.contains(key) ? Movement.CREDIT : Movement.UNSTATED;
  }

  private static Set<String> words(String list) {
    return Set.of(list.split(" ", -1));
  }
}
