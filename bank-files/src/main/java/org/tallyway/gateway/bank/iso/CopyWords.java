package org.tallyway.gateway.bank.iso;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** The words in which a bank calls a transfer a copy, and how they differ from a payee's own. */
final class CopyWords {
  /**
   * Words that overrule even a fault's code. They are stems, less the endings that only names have,
   * since a miss could pay twice.
   */
  static final Pattern DUPLICATE =
      Pattern.compile(
          "DUPL|DOPP[EI]|(?<!PLEASE )DOUBL(?!E[- ]?CHECK (THE |YOUR )?"
              + "(IBAN|BIC|ACCOUNT|BANK DETAILS|DETAILS|BENEFICIARY|PAYEE|RECIPIENT|NAME|ADDRESS))"
              + "|DOBL(?!AS|ER|ING)|(?<!WIEN.)DOBLING|DUBB?EL|DUBB?L(?!IN)|DOBBEL");

  /** The same, unless it is an account that is already closed, or a payee who is already dead. */
  static final Pattern ALREADY =
      Pattern.compile("ALREADY|TWICE|BEREITS|DEJA|REEDS|(?<!\\p{L})GIA(?!\\p{L})");

  /** Parts of the words that stand beside those when a bank speaks of a copy. */
  private static final Pattern OF_BANKING =
      Pattern.compile(
          "(?i)pay|pmt|pai[de]|pag|zahl|beta+l|file|fich|datei|bestand|archiv|msg|mess|mensa|nachricht"
              + "|bericht|tran|weisung|vire|bonif|opera|order|orden|ordre|auftrag|opdracht|instr"
              + "|entr|book|boek|buch|charge|debit|credit|batch|request|record|item|ident|refer|numb"
              + "|proce|verarb|verwerk|trait|exec|eseg|ausgef|rece|recu|reci|ontvang|erhalt|sent|send"
              + "|envo|envi|submi|reich|liefer|exist|vorhand|found|detect|check|pruf|contr|kontr"
              + "|possib|poten|suspec|verdacht|error|fehler|rej|refus|retur|was|been|used|copy");

  /** A word of this length shows nothing, nor does one that has no meaning but "duplicate". */
  private static final Pattern TELLS_NOTHING =
      Pattern.compile(
          "(?iu).{1,2}|the|for|and|dupli.*|doppi.|doble|dobbelt?|dubbelop|doppel(t.{0,2}|ung.*)?|d[ou]+bb?lett.*|dupl.{0,2}"
              + "|doubl.{0,3}|dubbe?l.?|already|twice|bereits|deja|reeds|gia");

  private static final Pattern WORD = Pattern.compile("\\p{L}+");
  private static final Pattern ACCENT = Pattern.compile("\\p{M}");

  private CopyWords() {}

  /** In capitals and without accents, as the patterns expect it. */
  static String plain(String text) {
    return ACCENT
        .matcher(Normalizer.normalize(text, Normalizer.Form.NFD))
        .replaceAll("")
        .toUpperCase(Locale.ROOT);
  }

  /** Whether a bank that quotes this text could seem to speak of a copy. */
  static boolean mayBeIn(String text) {
    String quoted = plain(text);
    return DUPLICATE.matcher(quoted).find() || ALREADY.matcher(quoted).find();
  }

  /**
   * A bank's {@link #plain} words, less each quotation of a payee's text. That is a run of the
   * text's words, or of some, in any order. A run that the bank could have written by itself stays,
   * since taking its word for the payee's could pay twice.
   */
  static String without(String payees, String line) {
    List<String> quotable = WORD.matcher(plain(payees)).results().map(MatchResult::group).toList();
    List<MatchResult> words = WORD.matcher(line).results().toList();
    var rest = new StringBuilder(line);
    int from = 0;
    while (from < words.size()) {
      List<MatchResult> run = quotationIn(words.subList(from, words.size()), quotable);
      if (run.stream()
          .map(MatchResult::group)
          .filter(quotable::contains)
          .anyMatch(CopyWords::isNoBanks)) {
        run.forEach(
            word -> rest.replace(word.start(), word.end(), "*".repeat(word.group().length())));
      }
      from += Math.max(1, run.size());
    }
    return rest.toString();
  }

  /** The run with which the words begin. */
  private static List<MatchResult> quotationIn(List<MatchResult> words, List<String> quotable) {
    List<String> unused = new ArrayList<>(quotable);
    int end = 0;
    while (end < words.size() && unused.remove(words.get(end).group())) {
      end++;
    }
    return words.subList(0, end);
  }

  private static boolean isNoBanks(String word) {
    return !TELLS_NOTHING.matcher(word).matches() && !OF_BANKING.matcher(word).find();
  }
}
