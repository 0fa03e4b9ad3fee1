package org.tallyway.log.state;

import java.util.List;
import java.util.stream.Stream;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * A lane's windows, as its group has agreed on them.
 *
 * @param closed how many windows are closed, which is also the number of the one being filled
 * @param inHand the confirmed windows that are not closed, oldest first
 */
public record Schedule(long closed, List<ReservedWindow> inHand, Grant grant, boolean paused)
    implements Wire {
  static final Schedule NEW = new Schedule(0, List.of(), Grant.NONE, false);

  static Schedule decode(Decoder in) {
    return new Schedule(
        in.number(),
        in.list(LaneStatus.MAX_OPEN_WINDOWS, ReservedWindow::decode),
        Grant.decode(in),
        in.bool());
  }

  @Override
  public void encode(Encoder out) {
    out.number(closed).list(inHand).put(grant).bool(paused);
  }

  /** The number of the first window that the group has not taken up. */
  public long known() {
    return closed + inHand.size();
  }

  /** Whether the lane is paused with everything sealed, so that it can be stopped for any time. */
  public boolean drained(Status status, int lane) {
    return paused && status.lane(lane).open().isEmpty() && grant.spent(status, lane);
  }

  /** This schedule with the window added, if it is the next one. */
  public Schedule taking(ReservedWindow window) {
    return window.window() == known()
        ? new Schedule(
            closed, Stream.concat(inHand.stream(), Stream.of(window)).toList(), grant, paused)
        : this;
  }

  Schedule closingOne() {
    return new Schedule(closed + 1, List.copyOf(inHand.subList(1, inHand.size())), grant, paused);
  }

  Schedule granting(Grant more) {
    return paused ? this : new Schedule(closed, inHand, grant.including(more), false);
  }

  Schedule pausing(boolean pause) {
    return new Schedule(closed, inHand, grant, pause);
  }
}
