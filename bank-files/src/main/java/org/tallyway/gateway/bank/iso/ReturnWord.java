package org.tallyway.gateway.bank.iso;

import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tallyway.gateway.bank.BankNews;
import org.tallyway.ledgerapi.Return;
import org.tallyway.runtime.http.SameRelease;

/**
 * A bank's word that a payment came back, or that it is paid after all.
 *
 * @param turn the number of its {@link Turn}, which release 0.5.0 neither writes nor reads
 */
record ReturnWord(String reference, boolean isReturn, OptionalLong turn) {
  private static final String TAKEN_BACK = ".undo";
  private static final Pattern NAME = Pattern.compile("([^.]+)(?:\\.turn([0-9]{1,15}))?(\\.undo)?");

  static ReturnWord of(String reference, boolean isReturn, long turn) {
    return new ReturnWord(
        reference,
        isReturn,
        SameRelease.isFinished() ? OptionalLong.of(turn) : OptionalLong.empty());
  }

  static Optional<ReturnWord> named(String name) {
    return Optional.of(NAME.matcher(name))
        .filter(Matcher::matches)
        .map(
            parts ->
                new ReturnWord(
                    parts.group(1),
                    parts.group(3) == null,
                    parts.group(2) == null
                        ? OptionalLong.empty()
                        : OptionalLong.of(Long.parseLong(parts.group(2)))));
  }

  /** Its name in a {@link Backlog}. Each turn has its own, so forgetting one loses no other. */
  String name() {
    return reference
        + (turn.isPresent() ? ".turn" + turn.getAsLong() : "")
        + (isReturn ? "" : TAKEN_BACK);
  }

  void tell(BankNews listener, String code, Runnable heard) {
    Return.Extent extent = isReturn ? Return.WHOLE : Return.UNDO;
    if (turn.isPresent()) {
      listener.returnedInTurn(reference, extent, code, turn.getAsLong(), heard);
    } else {
      listener.returned(reference, extent, code, heard);
    }
  }
}
