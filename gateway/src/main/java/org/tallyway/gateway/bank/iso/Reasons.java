package org.tallyway.gateway.bank.iso;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.tallyway.gateway.bank.Fault;

/**
 * The reasons that a bank gives for one rejection. It may be rejecting a second copy of a file that
 * it has paid, and can say so in any words. So only a code that may be about the payee shows that
 * no money moved.
 */
final class Reasons {
  /** Parts of a bank's own code for a duplicate, as the main European languages spell them. */
  private static final Pattern DUPLICATE_IN_CODE = Pattern.compile("(?i)dupl|doppel|doubl|dubbe?l");

  private static final Pattern ALREADY_IN_CODE =
      Pattern.compile("(?iu)already|twice|bereits|d[ée]j[àa]|reeds|già");

  /** Words that overrule even a fault's code. They stand among names, many of which begin alike. */
  private static final Pattern DUPLICATE_IN_WORDS =
      Pattern.compile(
          "(?iu)dupli[ckq]|doppel|d[ou]+bb?lett"
              + "|(dupl([oa]s?|án)?|doubl(e[sd]?|ée?s?|ons?|ing|y|ure)?|dubbe?l[aet]?)"
              + "(?!\\p{L})|(dupl|double|dubbel)(pay|bet|bo[eo]?k|msg|file|tr[ax]|tx|entr)");

  /**
   * The same, unless it is an account that is already closed. Those that are also names need a
   * verb.
   */
  private static final Pattern ALREADY_IN_WORDS =
      Pattern.compile("(?iu)already|twice|bereits|(?<!\\p{L})(d[ée]j[àa]|reeds|già)[\\s_-]+\\p{L}");

  private final Function<String, Fault> faultOfCode;
  private String code = "";
  private String words = "";
  private final List<String> lines = new ArrayList<>();
  private final List<String> payeesTexts = new ArrayList<>();
  private final List<String> codes = new ArrayList<>();
  private boolean any;
  private final Set<Fault> faults = EnumSet.noneOf(Fault.class);
  private boolean ofAccount;
  private boolean codedAsDuplicate;
  private boolean saysDuplicate;
  private boolean saysAlready;

  /**
   * @param faultOfCode depends on whether they are given for a transfer or for the whole
   */
  Reasons(Function<String, Fault> faultOfCode) {
    this.faultOfCode = faultOfCode;
  }

  /** Takes an element by its path, which may or may not lie within a {@code StsRsnInf}. */
  void take(String path, String asWritten) {
    String text = asWritten.toUpperCase(Locale.ROOT);
    code = code.isEmpty() && path.endsWith("/StsRsnInf/Rsn/Cd") ? text : code;
    words = words.isEmpty() && path.endsWith("/StsRsnInf/AddtlInf") ? asWritten : words;
    any |= path.endsWith("/StsRsnInf");
    if (path.endsWith("/StsRsnInf/Rsn/Cd")) {
      faults.add(faultOfCode.apply(text));
      codes.add(text);
      ofAccount |= text.startsWith("AC");
    }
    if (path.contains("/StsRsnInf/Rsn/") || path.endsWith("/StsRsnInf/AddtlInf")) {
      codedAsDuplicate |= Fault.of(text) == Fault.COPY;
    }
    if (path.contains("/StsRsnInf/Rsn/")) {
      saysDuplicate |= DUPLICATE_IN_CODE.matcher(text).find();
      saysAlready |= ALREADY_IN_CODE.matcher(text).find();
    } else if (path.endsWith("/StsRsnInf/AddtlInf")) {
      lines.add(text);
    } else if ((path.endsWith("/Nm") || path.endsWith("/RmtInf/Ustrd")) && text.contains(" ")) {
      // A single word could be the bank's own too.
      payeesTexts.add(text);
    }
  }

  /**
   * Whether the bank's words match, less any name or text that the report quotes from the transfer.
   */
  private boolean say(Pattern wording) {
    return lines.stream()
        .map(line -> payeesTexts.stream().reduce(line, (rest, quoted) -> rest.replace(quoted, "*")))
        .anyMatch(wording.asPredicate());
  }

  /** The first code, or nothing. */
  String code() {
    return code;
  }

  /** The first line of words, or nothing. */
  String words() {
    return words;
  }

  boolean areGiven() {
    return any;
  }

  boolean codeDuplicate() {
    return codedAsDuplicate;
  }

  boolean hintAtDuplicate() {
    return codedAsDuplicate
        || saysDuplicate
        || say(DUPLICATE_IN_WORDS)
        || (!ofAccount && (saysAlready || say(ALREADY_IN_WORDS)));
  }

  /** Whether a second copy of a paid file could have drawn them. */
  boolean hintAtCopy() {
    return hintAtDuplicate() || faults.contains(Fault.TIMING);
  }

  boolean nameFault() {
    return faults.stream().anyMatch(Fault::mayReject) && !nameThePayer() && !hintAtCopy();
  }

  /** Whether they name a fault that the payee's bank can find after settlement, and no other. */
  boolean mayFollowSettlement() {
    return faults.contains(Fault.PAYEES_ACCOUNT) && !nameEitherSide();
  }

  boolean nameEitherAccount() {
    return faults.contains(Fault.EITHER_ACCOUNT) && !hintAtCopy();
  }

  boolean nameEitherSide() {
    return faults.stream().anyMatch(Fault::isEitherSides) && !hintAtCopy();
  }

  /** Whether they name a fault that is no payee's, and that no copy would draw. */
  boolean nameTheForm() {
    return faults.contains(Fault.FORM) && !nameFault() && !hintAtCopy();
  }

  /** Whether one payee alone could have drawn them, and neither the payer nor the file is named. */
  boolean fitOnePayee() {
    return codes.stream().anyMatch(Fault::fitsOnePayee) && nameNothingElse();
  }

  boolean nameNothingElse() {
    return codes.stream()
        .allMatch(each -> Fault.fitsOnePayee(each) || Fault.of(each) == Fault.UNKNOWN);
  }

  boolean nameThePayer() {
    return faults.stream().anyMatch(Fault::isThePayers) && !hintAtDuplicate();
  }
}
