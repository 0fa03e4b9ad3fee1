package org.tallyway.protocol.decision;

import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Slips of typing and pasting that bar a well-formed decision from getting a new receipt. They are
 * no part of the format: a decision that has its receipt keeps it, and is paid and read like any
 * other. So checks can be added here, as they cannot to {@link Decision}.
 */
public final class Slips {
  /**
   * Separators, format characters, the rest of Unicode's default-ignorable code points, and the
   * blank Braille cell. A plain space shows between other characters.
   */
  private static final Pattern INVISIBLE =
      Pattern.compile(
          "^ | \\z|[\\p{Z}\\p{Cf}\\x{34F}\\x{115F}\\x{1160}\\x{17B4}\\x{17B5}\\x{180B}-\\x{180F}\\x{2065}\\x{2800}\\x{3164}\\x{FE00}-\\x{FE0F}\\x{FFA0}\\x{FFF0}-\\x{FFF8}\\x{E0000}-\\x{E0FFF}&&[^ ]]");

  private Slips() {}

  /** The first slip in a decision that is spelt as its bank does, in words for whoever made it. */
  public static Optional<String> in(Decision decision, AccountForm form) {
    return inId(decision.id())
        .or(() -> Ibans.faultOf(decision.account()))
        .or(() -> form.faultOf(decision.account()))
        .or(() -> BankCodes.faultOf(decision))
        .or(() -> linkFaultIn(decision));
  }

  /** The same for an id alone. */
  public static Optional<String> inId(String id) {
    return invisibleIn(id).or(() -> decomposedIn(id)).or(() -> wrapperIn(id));
  }

  private static Optional<String> linkFaultIn(Decision decision) {
    return decision.kind() == Kind.RELEASE && decision.ref() == null
        ? Optional.of("a release needs ref, with the id of its hold")
        : Optional.empty();
  }

  /** Two ids that look alike are two payments. */
  private static Optional<String> invisibleIn(String id) {
    if (isPlain(id)) {
      return Optional.empty();
    }
    Matcher invisible = INVISIBLE.matcher(id);
    if (!invisible.find()) {
      return Optional.empty();
    }
    int character = id.codePointAt(invisible.start());
    return Optional.of(
        "id has the invisible character U+%04X (%s) at position %s; delete it"
            .formatted(
                character,
                Objects.requireNonNullElse(Character.getName(character), "unassigned"),
                id.codePointCount(0, invisible.start()) + 1));
  }

  private static Optional<String> decomposedIn(String id) {
    return IdForms.composed(id).equals(id)
        ? Optional.empty()
        : Optional.of(
            "id is not in Unicode's composed form (NFC), in which an accent is part of its letter; send the same id in that form");
  }

  /** A spreadsheet saves the cell without its wrapper, which would make it a second payment. */
  private static Optional<String> wrapperIn(String id) {
    return id.startsWith("'") || (id.startsWith("=") && id.contains("\""))
        ? Optional.of(
            "id is written as =\"...\" or with a leading ', which a spreadsheet drops when it saves; give the plain id")
        : Optional.empty();
  }

  private static boolean isPlain(String id) {
    for (int i = 0; i < id.length(); i++) {
      if (id.charAt(i) <= ' ' || id.charAt(i) > '~') {
        return false;
      }
    }
    return true;
  }
}
