package org.tallyway.protocol.board;

import java.util.List;
import java.util.stream.IntStream;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.protocol.merkle.TreeHead;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;

/**
 * The claim that two certificates cannot both belong to one history of the board.
 *
 * @param records none if the statuses show it alone; or a window's record under the first, which
 *     the second status contradicts; or that and the same window's record under the second
 */
public record Fork(Certificate first, Certificate second, List<Proven<WindowRecord>> records)
    implements Wire {
  public Fork(Certificate first, Certificate second) {
    this(first, second, List.of());
  }

  public static Fork decode(Decoder in) {
    return new Fork(
        Certificate.decode(in),
        Certificate.decode(in),
        in.remaining() == 0 ? List.of() : in.list(2, WindowRecord::decodeProven));
  }

  @Override
  public void encode(Encoder out) {
    out.put(first).put(second);
    if (!records.isEmpty()) {
      out.list(records);
    }
  }

  /** Whether the parts contradict each other, and all are certified. */
  public boolean isProved(Genesis genesis) {
    try {
      if (!contradicts()) {
        return false;
      }
      first.verify(genesis);
      second.verify(genesis);
      return true;
    } catch (InvalidException forged) {
      return false;
    }
  }

  /** The seats that signed both certificates. */
  public List<Integer> doubleSigners() {
    return first.signatures().stream()
        .map(PartySignature::party)
        .filter(party -> second.signatures().stream().anyMatch(each -> each.party() == party))
        .toList();
  }

  public List<String> doubleSignerNames(Genesis genesis) {
    return doubleSigners().stream()
        .map(party -> first.status().seats(genesis).parties().get(party).name())
        .toList();
  }

  /** Whether a status can come from the history that has this record, going by board time. */
  public static boolean fits(WindowRecord record, Status status) {
    boolean sealed = record.window() < laneOf(status, record.lane()).sealedWindows();
    return isInTime(sealed, record.sealedAtMs(), status) && fits(record.reserved(), status);
  }

  private boolean contradicts() {
    Status one = first.status();
    Status other = second.status();
    if (records.isEmpty()) {
      return one.height() == other.height()
          ? !one.equals(other)
          : !(one.height() < other.height() ? leadsTo(one, other) : leadsTo(other, one));
    }
    WindowRecord record = one.sealed(records.getFirst());
    if (records.size() == 1) {
      return !fits(record, other);
    }
    WindowRecord rival = other.sealed(records.getLast());
    return record.lane() == rival.lane()
        && record.window() == rival.window()
        && !record.equals(rival);
  }

  private static boolean leadsTo(Status earlier, Status later) {
    return earlier.timeMs() <= later.timeMs()
        && canGrow(earlier.convictions(), later.convictions())
        && IntStream.range(0, Math.max(earlier.lanes().size(), later.lanes().size()))
            .allMatch(
                number -> {
                  LaneStatus before = laneOf(earlier, number);
                  LaneStatus after = laneOf(later, number);
                  return canGrow(before.records(), after.records())
                      && before.open().stream().allMatch(window -> fits(window, later))
                      && after.open().stream().allMatch(window -> fits(window, earlier));
                });
  }

  private static boolean canGrow(TreeHead before, TreeHead after) {
    return before.size() < after.size() || before.equals(after);
  }

  private static boolean fits(ReservedWindow window, Status status) {
    LaneStatus lane = laneOf(status, window.lane());
    return isInTime(window.window() < lane.reservedWindows(), window.reservedAtMs(), status)
        && lane.openWindow(window.window()).map(window::equals).orElse(true);
  }

  /** A status shows all that happened before its time, and nothing that happened after. */
  private static boolean isInTime(boolean shown, long happenedAtMs, Status status) {
    return shown ? happenedAtMs <= status.timeMs() : happenedAtMs >= status.timeMs();
  }

  private static LaneStatus laneOf(Status status, int lane) {
    return lane < status.lanes().size() ? status.lane(lane) : LaneStatus.EMPTY;
  }
}
