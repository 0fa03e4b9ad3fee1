package org.tallyway.protocol.board;

import java.util.List;
import java.util.Optional;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.merkle.TreeHead;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * One lane in the board's status.
 *
 * @param open the reserved windows that are not sealed yet, oldest first
 * @param records the list of sealed windows' records, in window order
 * @param logRoot of all sealed slots, as one RFC 6962 tree
 * @param decisions how many of those slots are used
 */
public record LaneStatus(
    List<ReservedWindow> open, TreeHead records, Hash logRoot, Hash countsRoot, long decisions)
    implements Wire {
  public static final int MAX_OPEN_WINDOWS = 16;
  public static final LaneStatus EMPTY =
      new LaneStatus(List.of(), TreeHead.EMPTY, Merkle.EMPTY_ROOT, CountsTree.EMPTY_ROOT, 0);

  public static LaneStatus decode(Decoder in) {
    return new LaneStatus(
        in.list(MAX_OPEN_WINDOWS, ReservedWindow::decode),
        TreeHead.decode(in),
        Hash.decode(in),
        Hash.decode(in),
        in.number());
  }

  @Override
  public void encode(Encoder out) {
    out.list(open).put(records).put(logRoot).put(countsRoot).number(decisions);
  }

  public long sealedWindows() {
    return records.size();
  }

  /** How many windows were ever reserved, which is also the next window's number. */
  public long reservedWindows() {
    return sealedWindows() + open.size();
  }

  public Optional<ReservedWindow> openWindow(long window) {
    return window >= sealedWindows() && window < reservedWindows()
        ? Optional.of(open.get((int) (window - sealedWindows())))
        : Optional.empty();
  }

  public TreeHead log() {
    return new TreeHead(Windows.firstSlot(sealedWindows()), logRoot);
  }
}
