package org.tallyway.archive.window;

import java.util.OptionalLong;
import org.tallyway.protocol.receipt.Leaf;

/**
 * A well-formed leaf whose ordinal is not the one after its tag's count. An honest log makes none.
 *
 * @param previousCount the tag's highest ordinal in any earlier slot, or 0
 * @param previousSlot where that ordinal first stands, unless that entry is lost or not fetched
 * @param previousLink to that entry, or 0
 */
public record Misnumbered(
    Leaf leaf, long previousCount, OptionalLong previousSlot, long previousLink) {
  public long slot() {
    return leaf.slot();
  }
}
