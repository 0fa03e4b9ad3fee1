package org.tallyway.reconcile;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Reference;
import org.tallyway.protocol.wire.Decoder;

/** Finds this deployment's references in a bank's text, which may break a line anywhere. */
final class Mentions {
  /** Of any deployment, and unbroken. */
  static final Pattern ANY_REFERENCE = Pattern.compile("(?i)TW[0-9A-F]{6}-[0-9]+-[0-9]+");

  /** The id that a gateway gives a file of transfers. */
  private static final Pattern FILE = Pattern.compile("(?i)TW[0-9]{8}-[0-9A-F]{16}");

  private static final Pattern DASH = Pattern.compile("[\\p{Pd}\\u2212]");
  private static final Pattern GAP = Pattern.compile("\\s+");

  private final Genesis genesis;
  private final Pattern form;

  Mentions(Genesis genesis) {
    this.genesis = genesis;
    String first = SlotId.FIRST.reference(genesis);
    String prefix =
        first
            .substring(0, first.indexOf('-') + 1)
            .chars()
            .mapToObj(c -> Character.toString(c) + "\\s*")
            .collect(Collectors.joining());
    form = Pattern.compile("(?i)(" + prefix + "(?:[0-9]\\s*){1,2}-\\s*[0-9]++)(\\s+[0-9]++)?");
  }

  /** The gateway's file that a text names, or nothing. */
  static String fileIn(String text) {
    Matcher found = FILE.matcher(text);
    return found.find() ? found.group().toUpperCase(Locale.ROOT) : "";
  }

  /** The slots that the first reference may name: two, if more digits follow it after a gap. */
  List<SlotId> in(String text) {
    var slots = new ArrayList<SlotId>();
    Matcher found = form.matcher(DASH.matcher(text).replaceAll("-"));
    if (found.find()) {
      for (String reading : List.of(found.group(1), found.group())) {
        Reference.findIn(GAP.matcher(reading).replaceAll(""), genesis)
            .filter(named -> named.lane() < Genesis.MAX_LANES && named.slot() < Decoder.MAX_NUMBER)
            .map(named -> new SlotId(named.lane(), named.slot()))
            .filter(slot -> !slots.contains(slot))
            .ifPresent(slots::add);
      }
    }
    return slots;
  }
}
