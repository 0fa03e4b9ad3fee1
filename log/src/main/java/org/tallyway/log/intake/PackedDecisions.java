package org.tallyway.log.intake;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.wire.Encoder;

/**
 * Decisions that are kept for long and seldom read, in two arrays. Each would otherwise be thirteen
 * objects for the collector to move (journal/what-outlives-a-collection.md).
 */
final class PackedDecisions extends AbstractList<Decision> implements RandomAccess {
  private static final int USUAL_BYTES = 128;

  private final byte[] bytes;
  private final int[] ends;

  PackedDecisions(List<Decision> decisions) {
    var out = new Encoder(decisions.size() * USUAL_BYTES);
    ends = new int[decisions.size()];
    for (int row = 0; row < ends.length; row++) {
      ends[row] = decisions.get(row).write(out).size();
    }
    bytes = out.toArray();
  }

  @Override
  public Decision get(int row) {
    return Decision.parse(Arrays.copyOfRange(bytes, row == 0 ? 0 : ends[row - 1], ends[row]));
  }

  @Override
  public int size() {
    return ends.length;
  }
}
