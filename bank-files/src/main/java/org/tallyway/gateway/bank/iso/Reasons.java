package org.tallyway.gateway.bank.iso;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashSet;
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
  private final Function<String, Fault> faultOfCode;
  private String code = "";
  private String words = "";
  private final List<String> lines = new ArrayList<>();
  private final Set<String> payeesTexts = new LinkedHashSet<>();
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
      ofAccount |= text.startsWith("AC") || text.equals("MD07");
    }
    if (path.contains("/StsRsnInf/Rsn/") || path.endsWith("/StsRsnInf/AddtlInf")) {
      codedAsDuplicate |= Fault.of(text) == Fault.COPY;
    }
    if (path.contains("/StsRsnInf/Rsn/")) {
      saysDuplicate |= CopyWords.DUPLICATE.matcher(CopyWords.plain(text)).find();
      saysAlready |= CopyWords.ALREADY.matcher(CopyWords.plain(text)).find();
    } else if (path.endsWith("/StsRsnInf/AddtlInf")) {
      lines.add(CopyWords.plain(text));
    } else if (path.endsWith("/Nm") || path.endsWith("/RmtInf/Ustrd")) {
      discount(text);
    }
  }

  /** Notes a name or text from the transfer, which the bank's words may quote. */
  void discount(String payees) {
    if (CopyWords.mayBeIn(payees)) {
      payeesTexts.add(payees);
    }
  }

  /** Whether the bank's own words match. A quotation may go on in the next line. */
  private boolean say(Pattern wording) {
    String own = String.join("|", lines);
    for (String payees : payeesTexts) {
      own = CopyWords.without(payees, own);
    }
    return wording.matcher(own).find();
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
        || say(CopyWords.DUPLICATE)
        || (!ofAccount && (saysAlready || say(CopyWords.ALREADY)));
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
