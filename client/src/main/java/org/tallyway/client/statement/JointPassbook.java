package org.tallyway.client.statement;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.List;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.genesis.Genesis;

/**
 * The passbooks of one worker, as the secret part of a link. It says how many it has, so that one
 * which was cut short never gives a statement that looks complete.
 *
 * @param banks how many the deployment had, if it was made for all of them
 */
public record JointPassbook(List<Passbook> parts, OptionalInt banks) {
  /** About 7,000 characters. */
  public static final int MOST_PARTS = 128;

  private static final Pattern FORM =
      Pattern.compile("of([0-9]{1,3})(?:\\.at([0-9]{1,4}))?\\.(twp.*)");

  public JointPassbook {
    parts = parts.stream().distinct().toList();
    require(
        !parts.isEmpty() && parts.size() <= MOST_PARTS,
        "a link holds 1 to " + MOST_PARTS + " passbooks, one for each account at each bank");
  }

  /** Also takes a single passbook. */
  public static JointPassbook parse(String text, Genesis genesis) {
    Matcher joint = FORM.matcher(text);
    if (!joint.matches()) {
      return new JointPassbook(List.of(Passbook.parse(text, genesis)), OptionalInt.empty());
    }
    var read =
        new JointPassbook(
            Stream.of(joint.group(3).split("\\.(?=twp[0-9]+\\.)", -1))
                .map(part -> Passbook.parse(part, genesis))
                .toList(),
            joint.group(2) == null
                ? OptionalInt.empty()
                : OptionalInt.of(Integer.parseInt(joint.group(2))));
    require(
        read.parts.size() == Integer.parseInt(joint.group(1)),
        "this is not the whole link; check that it was copied whole");
    return read;
  }

  public String format(Genesis genesis) {
    String joined =
        parts.stream().map(part -> part.format(genesis)).collect(Collectors.joining("."));
    return isSingle()
        ? joined
        : "of" + parts.size() + (banks.isPresent() ? ".at" + banks.getAsInt() : "") + "." + joined;
  }

  public boolean isSingle() {
    return parts.size() == 1 && banks.isEmpty();
  }

  /** Whether it was meant for every bank, and one has been added since. */
  public boolean lacksOneOf(List<String> banksNow) {
    return banks.isPresent() && banksNow.size() > banks.getAsInt();
  }
}
