package org.tallyway.gateway.bank.iso;

import java.util.EnumSet;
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
  /** Words that overrule even a fault's code, as the main European languages spell them. */
  private static final Pattern DUPLICATE_IN_WORDS =
      Pattern.compile("(?i)dupl|doppel|doubl|dubbe?l");

  /** The same, unless it is an account that is already closed. */
  private static final Pattern ALREADY =
      Pattern.compile("(?iu)already|twice|bereits|d[ée]j[àa]|reeds|già");

  private final Function<String, Fault> faultOfCode;
  private String code = "";
  private String words = "";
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
      ofAccount |= text.startsWith("AC");
    }
    if (path.contains("/StsRsnInf/Rsn/") || path.endsWith("/StsRsnInf/AddtlInf")) {
      codedAsDuplicate |= Fault.of(text) == Fault.COPY;
      saysDuplicate |= DUPLICATE_IN_WORDS.matcher(text).find();
      saysAlready |= ALREADY.matcher(text).find();
    }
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
    return codedAsDuplicate || saysDuplicate || (saysAlready && !ofAccount);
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

  boolean nameThePayer() {
    return faults.stream().anyMatch(Fault::isThePayers) && !hintAtDuplicate();
  }
}
