package org.tallyway.log.windows;

import java.util.List;
import java.util.Optional;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Grant;
import org.tallyway.log.state.Operator;
import org.tallyway.log.state.Schedule;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.board.Standing;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.Tenure;

/**
 * The leader's rules for windows, as functions of what it knows at one moment.
 *
 * @param mirrored how many windows this replica has seen the board seal
 * @param trouble what among the lane's replicas calls for sealing everything, if anything
 */
record WindowPolicy(
    int lane,
    Operator operator,
    Schedule schedule,
    NewestCertificate outlook,
    long mirrored,
    Optional<Obstacle> trouble) {
  /** The window being filled, and two ahead. */
  static final int WINDOWS_IN_HAND = 3;

  /** If sealing falls this far behind, reserving more would only add deadlines to miss. */
  static final int MAX_UNSEALED = 6;

  /** With one closed each second, no window behind the one being filled reaches this age. */
  private static final long OLD_IN_HAND_MS = WINDOWS_IN_HAND * 1000L;

  /** A grant lasts this share of the seal deadline: 5 s. A pause may have to wait one out. */
  private static final int GRANTS_IN_A_DEADLINE = 6;

  /** Why no decision may have a slot now, if so. */
  Optional<Obstacle> obstacle() {
    Optional<Obstacle> stop = reasonToStop();
    if (stop.isPresent()) {
      return stop;
    }
    long first = usableFrom();
    if (first < schedule.known()) {
      return hasForgottenSeals() || first >= onBoard().reservedWindows()
          ? Optional.of(Obstacle.NO_WINDOW)
          : Optional.empty();
    }
    boolean hasKey = operator.holds(outlook.status().keys().keyFor(lane, schedule.known()));
    return Optional.of(hasKey ? Obstacle.NO_WINDOW : Obstacle.NO_KEY);
  }

  /** The first window that may be filled. All before it must close. */
  long usableFrom() {
    if (reasonToStop().isPresent()) {
      return schedule.known();
    }
    long from = schedule.closed();
    for (ReservedWindow window : schedule.inHand()) {
      if (!usable(window)) {
        from = window.window() + 1;
      }
    }
    return from;
  }

  /**
   * The command that brings the schedule up to date, if it needs one.
   *
   * @param ripe whether the window being filled has had its time
   */
  Optional<Command.Steer> steer(boolean ripe) {
    if (behindBoard()) {
      return Optional.empty();
    }
    // This is how a reservation that an earlier leader made, and never heard back on, gets sealed.
    List<ReservedWindow> confirmed =
        onBoard().open().stream().filter(open -> open.window() >= schedule.known()).toList();
    if (!confirmed.isEmpty() && confirmed.getFirst().window() != schedule.known()) {
      return Optional.empty();
    }
    long closeBelow = usableFrom();
    // The last window in hand stays open until its margin, so that a stalled board refuses nobody.
    if (ripe) {
      long lastInHand = schedule.known() + confirmed.size() - 1;
      closeBelow = Math.max(closeBelow, Math.min(ripeBelow(), lastInHand));
    }
    Grant grant = grantAfter(closeBelow);
    boolean idle =
        confirmed.isEmpty() && closeBelow == schedule.closed() && grant.equals(schedule.grant());
    return idle ? Optional.empty() : Optional.of(new Command.Steer(confirmed, closeBelow, grant));
  }

  /**
   * The window being filled, and any that have grown old in hand. When each command waits seconds
   * for slow disks, closing one at a time would leave them no time to outlast an election.
   */
  private long ripeBelow() {
    return schedule.inHand().stream()
        .filter(window -> outlook.status().timeMs() - window.reservedAtMs() > OLD_IN_HAND_MS)
        .mapToLong(window -> window.window() + 1)
        .reduce(schedule.closed() + 1, Math::max);
  }

  private Grant grantAfter(long closeBelow) {
    Grant old = schedule.grant();
    long below = Math.min(closeBelow + WINDOWS_IN_HAND, onBoard().sealedWindows() + MAX_UNSEALED);
    if (hasForgottenSeals()) {
      below = Math.min(below, schedule.known());
    }
    if (reasonToStop().isPresent() || !outlook.fresh() || below <= onBoard().reservedWindows()) {
      return old;
    }
    long lifeMs = operator.genesis().timing().sealMs() / GRANTS_IN_A_DEADLINE;
    long nowMs = outlook.status().timeMs();
    boolean serves = old.below() >= below && old.expiresAtMs() > nowMs + lifeMs / 2;
    return serves ? old : new Grant(below, nowMs + lifeMs);
  }

  /** The board was restored, or this view of it is a moment old. So it only delays. */
  private boolean hasForgottenSeals() {
    return onBoard().sealedWindows() < mirrored;
  }

  /** Whether the board shows windows that another group reserved or sealed. */
  boolean behindBoard() {
    return schedule.bid(lane, Tenure.NONE).isBehind(onBoard());
  }

  /** Behind the board, though this group has worked the lane before. */
  boolean overtaken() {
    return behindBoard() && !foundedAgain();
  }

  /** No window is reserved without a grant, so those on the board are an earlier group's. */
  private boolean foundedAgain() {
    return schedule.known() == 0
        && schedule.grant().equals(Grant.NONE)
        && onBoard().reservedWindows() > 0;
  }

  private Optional<Obstacle> reasonToStop() {
    if (foundedAgain()) {
      return Optional.of(Obstacle.FOUNDED_AGAIN);
    }
    if (behindBoard()) {
      return Optional.of(Obstacle.NO_WINDOW);
    }
    if (outlook.status().standing() == Standing.SUSPENDED) {
      return Optional.of(Obstacle.SUSPENDED);
    }
    if (schedule.paused()) {
      return Optional.of(Obstacle.PAUSED);
    }
    return trouble;
  }

  private boolean usable(ReservedWindow window) {
    Status status = outlook.status();
    return outlook.boardNowMs() < window.deadlineMs() - operator.genesis().timing().marginMs()
        && operator.holds(window.signingKey())
        && window.bond() >= status.bondNumber()
        && !isReservedAnew(window);
  }

  /** A restored board gives a window another block, and convicts a receipt that names the old. */
  private boolean isReservedAnew(ReservedWindow window) {
    return onBoard().open().stream()
        .anyMatch(open -> open.window() == window.window() && !open.equals(window));
  }

  private LaneStatus onBoard() {
    return outlook.status().lane(lane);
  }
}
