package org.tallyway.cli.worker;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.Reference;

/** Finds the references in pasted lines of a bank statement, wrapped anywhere. It reads no more. */
final class BankLines {
  /** A bank breaks a reference wherever its line ends, and a word processor changes the hyphens. */
  private static final String GAP = "[\\h\\v]*";

  private static final Pattern DASH = Pattern.compile("[\\p{Pd}\u2212]");

  /** More digits of a slot, unless they begin an amount or a date. */
  private static final Pattern MORE_DIGITS = Pattern.compile(GAP + "(\\d++)(?![.,:/-]\\d)");

  private static final int MAX_SLOT_DIGITS = 16;

  /**
   * One way to read a reference.
   *
   * @param start where it starts in the text
   */
  record Reading(Reference reference, int start, int end) {}

  private final String text;
  private final List<List<Reading>> mentions;

  BankLines(String pasted, Genesis genesis) {
    String plain = Normalizer.normalize(pasted, Normalizer.Form.NFKC).replaceAll("\\p{Cf}", "");
    text = DASH.matcher(plain).replaceAll("-");
    mentions = start(genesis).matcher(text).results().map(this::readings).toList();
  }

  /** Digits after a space may be more of a reference, so each has its readings, shortest first. */
  List<List<Reading>> mentions() {
    return mentions;
  }

  /** Whether the text holds nothing but these references, which are in its order. */
  boolean holdsOnly(List<Reading> chosen) {
    var rest = new StringBuilder(text);
    chosen.reversed().forEach(reading -> rest.delete(reading.start(), reading.end()));
    return rest.toString().matches("[\\s,;.]*");
  }

  /** The deployment's prefix, the lane, and the slot's first run of digits. */
  private static Pattern start(Genesis genesis) {
    String sample = new Reference(0, 0).format(genesis);
    String prefix = sample.substring(0, sample.indexOf('-') + 1);
    return Pattern.compile(
        String.join(GAP, prefix.split(""))
            + GAP
            + "(\\d)"
            + GAP
            + "(\\d?)"
            + GAP
            + "-"
            + GAP
            + "(\\d{1,16}+)(?!\\d)",
        Pattern.CASE_INSENSITIVE);
  }

  private List<Reading> readings(MatchResult start) {
    int lane = Integer.parseInt(start.group(1) + start.group(2));
    List<Reading> readings = new ArrayList<>();
    var slot = new StringBuilder(start.group(3));
    for (int end = start.end(); slot.length() <= MAX_SLOT_DIGITS; ) {
      readings.add(
          new Reading(new Reference(lane, Long.parseLong(slot.toString())), start.start(), end));
      Matcher more = MORE_DIGITS.matcher(text).region(end, text.length());
      if (!more.lookingAt()) {
        break;
      }
      slot.append(more.group(1));
      end = more.end();
    }
    return readings;
  }
}
