package org.tallyway.log.windows;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.tallyway.client.board.WindowWrite;
import org.tallyway.log.state.Grant;
import org.tallyway.log.state.Operator;
import org.tallyway.log.state.Schedule;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.board.Standing;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.window.Reservation;
import org.tallyway.protocol.window.Seal;
import org.tallyway.runtime.Loop;

/**
 * Sends the board the seals and reservations that the replicated state calls for, until its status
 * shows them. Every replica has one, and a follower's steps in when the leader's is overdue.
 */
final class Relay {
  private static final long RESEND_NANOS = Duration.ofMillis(500).toNanos();
  private static final long FOLLOWER_PATIENCE_NANOS = Duration.ofMillis(1500).toNanos();

  private final int lane;
  private final Loop loop;
  private final Operator operator;
  private final Peers peers;
  private final Consumer<WindowWrite> board;
  private final Consumer<String> onOutvoted;

  /** Sealed plus reserved windows on the board, when a follower last saw that move or suffice. */
  private long progress;

  private long progressAtNanos;
  private long sentSealsBelow;
  private long sentReservationsBelow;
  private long sentAtNanos;

  Relay(
      int lane,
      Loop loop,
      Operator operator,
      Peers peers,
      Consumer<WindowWrite> board,
      Consumer<String> onOutvoted) {
    this.lane = lane;
    this.loop = loop;
    this.operator = operator;
    this.peers = peers;
    this.board = board;
    this.onOutvoted = onOutvoted;
    progressAtNanos = loop.nanoTime();
    sentAtNanos = loop.nanoTime();
  }

  /**
   * @param computed this replica's seals, from the first that the board lacks
   * @param atOnce for a leader, and for any replica once a window has reached its margin: the
   *     leader may be cut off from the board, and the lane may not stay up for long
   * @return whether a seal is waiting for a peer to compute the same
   */
  boolean review(Status status, Schedule schedule, List<Seal> computed, boolean atOnce) {
    LaneStatus onBoard = status.lane(lane);
    Grant grant = schedule.grant();
    boolean mayReserve = status.standing() == Standing.ACTIVE && !grant.spent(status, lane);
    if (!isDue(onBoard, mayReserve || !computed.isEmpty(), atOnce)) {
      return false;
    }
    List<Seal> agreed = computed.stream().takeWhile(this::isAgreed).toList();
    long sealsBelow = onBoard.sealedWindows() + agreed.size();
    // A reservation waits for the seal that is on its way, so that one write carries both.
    boolean canWait = sealsBelow < schedule.closed() && schedule.inHand().size() > 1;
    long reserveBelow = mayReserve && !canWait ? grant.below() : 0;
    boolean news = sealsBelow > sentSealsBelow || reserveBelow > sentReservationsBelow;
    if (news || loop.nanoTime() - sentAtNanos >= RESEND_NANOS) {
      send(status, agreed, new Grant(reserveBelow, grant.expiresAtMs()));
      sentSealsBelow = sealsBelow;
      sentReservationsBelow = Math.max(sentReservationsBelow, reserveBelow);
    }
    return agreed.size() < computed.size();
  }

  private boolean isDue(LaneStatus onBoard, boolean owed, boolean atOnce) {
    long now = onBoard.sealedWindows() + onBoard.reservedWindows();
    if (!owed || now != progress) {
      progress = now;
      progressAtNanos = loop.nanoTime();
    }
    return owed && (atOnce || loop.nanoTime() - progressAtNanos >= FOLLOWER_PATIENCE_NANOS);
  }

  /** A wrong seal costs the bond, so one replica's memory and disk are not trusted with it. */
  private boolean isAgreed(Seal own) {
    List<Seal> theirs = peers.seals(own.window());
    if (peers.none() || theirs.contains(own)) {
      return true;
    }
    if (theirs.stream().anyMatch(seal -> Collections.frequency(theirs, seal) > 1)) {
      onOutvoted.accept("two other replicas agree on another seal for window " + own.window());
    }
    return false;
  }

  private void send(Status status, List<Seal> agreed, Grant grant) {
    List<Signed<Seal>> seals = new ArrayList<>();
    for (Seal seal : agreed) {
      operator.sign(seal, status.keys().keyFor(lane, seal.window())).ifPresent(seals::add);
    }
    List<Signed<Reservation>> reservations = new ArrayList<>();
    for (long window = status.lane(lane).reservedWindows(); window < grant.below(); window++) {
      operator
          .sign(
              new Reservation(lane, window, grant.expiresAtMs()),
              status.keys().keyFor(lane, window))
          .ifPresent(reservations::add);
    }
    if (!seals.isEmpty() || !reservations.isEmpty()) {
      sentAtNanos = loop.nanoTime();
      board.accept(new WindowWrite(seals, reservations));
    }
  }
}
