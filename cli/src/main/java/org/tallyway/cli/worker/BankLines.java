package org.tallyway.cli.worker;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.Reference;

/** Text from a bank statement as a worker pastes it: any number of lines, wrapped anywhere. */
final class BankLines {
  /** A bank breaks a reference wherever its line ends, and a word processor changes the hyphens. */
  private static final String GAP = "[\\h\\v]*";

  private static final Pattern DASH = Pattern.compile("[\\p{Pd}\u2212]");

  /** More digits of a slot, unless they begin an amount or a date. */
  private static final Pattern MORE_DIGITS = Pattern.compile(GAP + "(\\d++)(?![.,:/-]\\d)");

  private static final int MAX_SLOT_DIGITS = 16;

  /**
   * One way to read a reference, and the amounts that then stand beside it.
   *
   * @param words the text of its rows, and of those around it that may belong to it
   * @param unsure whether a whole number may be its amount, rather than one on another row
   */
  record Reading(Reference reference, List<PastedAmount> amounts, String words, boolean unsure) {
    /** Whether the reference stands alone, and so is only looked up. */
    boolean isBare() {
      return words.matches("[\\s/,;.]*");
    }
  }

  /** One reference. Digits after a space may be more of it, so it has readings, shortest first. */
  record Mention(List<Reading> readings) {}

  private final String text;
  private final List<Mention> mentions = new ArrayList<>();

  /** The lines that no reference has taken, by where they start. */
  private final NavigableMap<Integer, String> spare = new TreeMap<>();

  BankLines(String pasted, Genesis genesis) {
    String plain = Normalizer.normalize(pasted, Normalizer.Form.NFKC).replaceAll("\\p{Cf}", "");
    text = DASH.matcher(plain).replaceAll("-").replaceAll("\\R", "\n");
    int at = 0;
    for (String line : text.split("\n", -1)) {
      spare.put(at, line);
      at += line.length() + 1;
    }
    List<MatchResult> starts = start(genesis).matcher(text).results().toList();
    starts.forEach(start -> spare.subMap(lineStart(start.start()), start.end()).clear());
    for (int i = 0; i < starts.size(); i++) {
      // A row between two references may belong to either.
      int from = i == 0 ? 0 : lineEnd(starts.get(i - 1).end());
      int to = i + 1 == starts.size() ? text.length() : lineStart(starts.get(i + 1).start());
      mentions.add(new Mention(readings(starts.get(i), from, to)));
    }
  }

  List<Mention> mentions() {
    return mentions;
  }

  /** The lines that have an amount and no reference. */
  List<String> withoutReference() {
    return spare.values().stream().filter(line -> !PastedAmount.in(line).isEmpty()).toList();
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

  private List<Reading> readings(MatchResult start, int from, int to) {
    int lane = Integer.parseInt(start.group(1) + start.group(2));
    List<Reading> readings = new ArrayList<>();
    var slot = new StringBuilder(start.group(3));
    List<PastedAmount> borrowed = List.of();
    for (int end = start.end(); slot.length() <= MAX_SLOT_DIGITS; ) {
      String row = around(start.start(), end, start.start(), end);
      String words = around(start.start(), end, from, to);
      List<PastedAmount> own = PastedAmount.in(row);
      if (own.isEmpty() && readings.isEmpty()) {
        borrowed = borrow(start);
      }
      var reference = new Reference(lane, Long.parseLong(slot.toString()));
      boolean borrows = own.isEmpty() && !borrowed.isEmpty();
      readings.add(
          new Reading(
              reference,
              borrows && !PastedAmount.hasWholeNumber(row) ? borrowed : own,
              words,
              borrows && PastedAmount.hasWholeNumber(words)));
      Matcher more = MORE_DIGITS.matcher(text).region(end, text.length());
      if (!more.lookingAt()) {
        break;
      }
      slot.append(more.group(1));
      end = more.end();
    }
    return readings;
  }

  /** The rows of a reference, and any text beyond them in {@code from..to}, without it. */
  private String around(int start, int end, int from, int to) {
    return text.substring(Math.min(from, lineStart(start)), start)
        + " / "
        + text.substring(end, Math.max(to, lineEnd(end)));
  }

  /** A booking may have its amount on a line of its own, so this takes the nearest such line. */
  private List<PastedAmount> borrow(MatchResult start) {
    return Stream.concat(
            spare.headMap(start.start(), false).descendingKeySet().stream(),
            spare.tailMap(start.start(), false).keySet().stream())
        .filter(at -> !PastedAmount.in(spare.getOrDefault(at, "")).isEmpty())
        .findFirst()
        .map(spare::remove)
        .map(PastedAmount::in)
        .orElse(List.of());
  }

  private int lineEnd(int at) {
    int end = text.indexOf('\n', at);
    return end < 0 ? text.length() : end;
  }

  private int lineStart(int at) {
    return text.lastIndexOf('\n', at) + 1;
  }
}
