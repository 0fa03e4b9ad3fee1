package org.tallyway.log.state;

import java.util.List;
import java.util.stream.Stream;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.Tenure;
import org.tallyway.protocol.window.TenureBid;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * A lane's windows, as its group has agreed on them.
 *
 * @param closed how many windows are closed, which is also the number of the one being filled
 * @param inHand the confirmed windows that are not closed, oldest first
 */
public record Schedule(long closed, List<ReservedWindow> inHand, Grant grant, Pause pause)
    implements Wire {
  static final Schedule NEW = new Schedule(0, List.of(), Grant.NONE, Pause.NONE);

  static Schedule decode(Decoder in) {
    return new Schedule(
        in.number(),
        in.list(LaneStatus.MAX_OPEN_WINDOWS, ReservedWindow::decode),
        Grant.decode(in),
        in.choice(Pause.values()));
  }

  @Override
  public void encode(Encoder out) {
    out.number(closed).list(inHand).put(grant).choice(pause);
  }

  /** The number of the first window that the group has not taken up. */
  public long known() {
    return closed + inHand.size();
  }

  /** The bid for a tenure, by a group that has come this far. */
  public TenureBid bid(int lane, Tenure tenure) {
    return new TenureBid(lane, tenure, closed, Math.max(known(), grant.below()));
  }

  public boolean paused() {
    return pause != Pause.NONE;
  }

  /** Whether the lane is paused with everything sealed, so that it can be stopped for any time. */
  public boolean drained(Status status, int lane) {
    return paused() && allSealed(status, lane);
  }

  /** Whether no window is open, and none can open without a new grant. */
  public boolean allSealed(Status status, int lane) {
    return status.lane(lane).open().isEmpty() && grant.spent(status, lane);
  }

  /** This schedule with the window added, if it is the next one. */
  public Schedule taking(ReservedWindow window) {
    return window.window() == known()
        ? new Schedule(
            closed, Stream.concat(inHand.stream(), Stream.of(window)).toList(), grant, pause)
        : this;
  }

  Schedule closingOne() {
    return new Schedule(closed + 1, List.copyOf(inHand.subList(1, inHand.size())), grant, pause);
  }

  Schedule granting(Grant more) {
    return paused() ? this : new Schedule(closed, inHand, grant.including(more), pause);
  }

  Schedule pausing(Pause now) {
    return new Schedule(closed, inHand, grant, now);
  }
}
