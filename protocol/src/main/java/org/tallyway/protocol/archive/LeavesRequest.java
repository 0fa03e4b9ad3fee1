package org.tallyway.protocol.archive;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.Arrays;
import java.util.List;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.statement.ProvenLeaves;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * Asks for some slots of one window, void or not.
 *
 * @param indexes within the window, rising
 */
public record LeavesRequest(int lane, long window, List<Integer> indexes) implements Wire {
  public LeavesRequest {
    require(
        !indexes.isEmpty() && indexes.size() <= WindowProof.MAX_LEAVES,
        "a request names 1 to 16,384 slots");
    int last = -1;
    for (int index : indexes) {
      require(index > last && index < Windows.SIZE, "the slots are out of order");
      last = index;
    }
  }

  /** Asks for slots that all lie in one window. They may come in any order, and may repeat. */
  public static LeavesRequest of(int lane, long... slots) {
    require(slots.length > 0, "a request names at least one slot");
    long window = Windows.windowOf(slots[0]);
    require(
        Arrays.stream(slots).allMatch(slot -> Windows.windowOf(slot) == window),
        "the slots lie in different windows");
    return new LeavesRequest(
        lane, window, Arrays.stream(slots).sorted().distinct().mapToObj(Windows::indexOf).toList());
  }

  public static LeavesRequest decode(Decoder in) {
    return new LeavesRequest(
        Genesis.decodeLane(in),
        Windows.decodeWindow(in),
        in.list(WindowProof.MAX_LEAVES, each -> each.number(Windows.SIZE - 1)));
  }

  @Override
  public void encode(Encoder out) {
    out.number(lane).number(window).list(indexes, (each, index) -> each.number(index));
  }

  /** Refuses a reply that is about other slots. Whether it is true is for its own check to say. */
  public void checkAnsweredBy(ProvenLeaves reply) {
    WindowRecord record = reply.window().item();
    require(
        record.lane() == lane
            && record.window() == window
            && reply.proof().leaves().stream()
                .map(WindowProof.Placed::index)
                .toList()
                .equals(indexes),
        "the proof is for other slots");
  }
}
