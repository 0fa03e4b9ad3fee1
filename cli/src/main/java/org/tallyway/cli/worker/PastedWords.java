package org.tallyway.cli.worker;

import java.util.Map;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.reconcile.BankWords;

/** Words on a pasted bank line that put its amount in doubt. The page doubts the same words. */
final class PastedWords {
  private static final Pattern UNDONE =
      anyOf(
          BankWords.RETURNED
              + " RJCT REVERS\\p{L}* REJECT\\p{L}* CANCEL\\p{L}* VOID(?:ED)? DECLINED R(?:Ü|UE)CK\\p{L}+ ZUR(?:Ü|UE)CK\\p{L}* ABGELEHNT \\p{L}*STORN\\p{L}+ TERUG\\p{L}* GEWEIGERD GEANNULEERD REJET\\p{L}* REMBOURS\\p{L}+ ANN?UL+(?:É|AT|AD|ACI)\\p{L}* DEVOLU\\p{L}+ RECHAZAD[OA] RESPINTO (?:A[CGM]|M[DS]|R[CR])0\\d");

  private static final Map<Kind, Pattern> THE_OTHER_WAY =
      Map.of(
          Kind.PAY,
          anyOf(
              "AF AFSCHRIJVING AFGESCHREVEN SOLL \\p{L}*LASTSCHRIFT BELASTUNG ABBUCHUNG \\p{L}*AUSGANG DR DB DBIT D[EÉ]BIT(?:ED|O|É)? WITHDRAW\\p{L}* OUT OUTGOING PRÉLÈVEMENT PRELEVEMENT ADDEBITO ADEUDO CARGO OBCIĄŻENIE "
                  + alone("DS")),
          Kind.CLAWBACK,
          anyOf(
              "BIJ BIJSCHRIJVING BIJGESCHREVEN HABEN \\p{L}*GUTSCHRIFT \\p{L}*EINGANG CR CRDT CR[EÉ]DIT(?:ED|O|É)? DEPOSIT RECEIVED INCOMING (?:PAID|MONEY|TRANSFER)\\sIN ACCREDITO ABONO UZNANIE "
                  + alone("CH")));

  private PastedWords() {}

  /** A word which says that the booking was undone, or went against a decision of this kind. */
  static Optional<String> against(String words, Kind kind) {
    return Stream.concat(Stream.of(UNDONE), Stream.ofNullable(THE_OTHER_WAY.get(kind)))
        .flatMap(list -> list.matcher(words).results())
        .map(MatchResult::group)
        .findFirst();
  }

  /** Whether a word says that money went the way of a payment or claw-back. */
  static boolean agree(String words, Kind kind) {
    return THE_OTHER_WAY.entrySet().stream()
        .anyMatch(list -> list.getKey() != kind && list.getValue().matcher(words).find());
  }

  static Pattern anyOf(String words) {
    return Pattern.compile("(?iU)(?<!\\p{L})(?:" + words.replace(' ', '|') + ")(?!\\p{L})");
  }

  /** One of the letters as a field of its own, and so not as in "S.A." */
  private static String alone(String letters) {
    return "(?<![^\\s;,\"|])[" + letters + "](?![^\\s;,\"|])";
  }
}
