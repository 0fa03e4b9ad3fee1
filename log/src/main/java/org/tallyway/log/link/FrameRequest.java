package org.tallyway.log.link;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.gateway.OwnWait;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.ledgerapi.FrameAnswer;
import org.tallyway.log.link.FrameListener.Silence;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.BatchFrame;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.SameRelease;
import org.tallyway.runtime.json.JsonException;

/** One request to one gateway, with a frame or a few small ones, and the reading of its answer. */
final class FrameRequest implements FrameAnswer.Listener {
  private static final System.Logger LOG = System.getLogger(FrameRequest.class.getName());

  /** About 100 rows. A gateway pays a request on one loop, so more go in another. */
  private static final int ENOUGH_BYTES = 20 << 10;

  private static final long BUSY_PAUSE_MILLIS = 50;
  private static final long FAILED_PAUSE_MILLIS = 200;
  private static final long NO_GATEWAY_PAUSE_MILLIS = 500;

  /** One frame's rows. */
  private static final class Part {
    final SlotId first;
    final FrameListener listener;
    final @Nullable BankRoom[] banks;
    final BitSet open;
    final BitSet untaken;

    /** The rows whose results the gateway still owes, even if they were given up. */
    final BitSet owed;

    Part(SlotId first, GatewaysByBank.Share share, FrameListener listener) {
      this.first = first;
      this.listener = listener;
      banks = share.banks();
      open = share.positions();
      untaken = (BitSet) open.clone();
      owed = (BitSet) open.clone();
    }

    BankRoom bankAt(int position) {
      return Objects.requireNonNull(banks[position]);
    }
  }

  private final LinkedGateways gateways;
  private final GatewaysByBank byBank;
  private final LinkedGateway gateway;
  private final Priority priority;
  private final Duration timeout;
  private final List<Part> parts = new ArrayList<>(1);
  private final FrameAnswer.Reader reader = new FrameAnswer.Reader(this);
  private List<byte[]> frames = new ArrayList<>(1);
  private int bytes;
  private int untaken;
  private long sentAt;
  private long behindNanos;

  /** A gateway that turns a frame away is quick too, and that overtakes nothing. */
  private boolean anyPassed;

  private boolean garbled;
  private boolean gaveUpSome;

  FrameRequest(
      LinkedGateways gateways,
      GatewaysByBank byBank,
      LinkedGateway gateway,
      Priority priority,
      Duration timeout) {
    this.gateways = gateways;
    this.byBank = byBank;
    this.gateway = gateway;
    this.priority = priority;
    this.timeout = timeout;
  }

  boolean hasRoomFor(LinkedGateway to, Priority at, Duration within) {
    return gateway.equals(to)
        && priority == at
        && timeout.equals(within)
        && bytes < ENOUGH_BYTES
        && parts.size() < BatchFrame.MOST_IN_REQUEST;
  }

  void add(Frame frame, GatewaysByBank.Share share, FrameListener listener) {
    frames.add(frame.batch().frame(share.positions(), frame.bodies()));
    bytes += frames.getLast().length;
    untaken += share.positions().cardinality();
    parts.add(new Part(frame.slotAt(0), share, listener));
  }

  void send(String token) {
    byte[] body = BatchFrame.join(frames);
    frames = List.of();
    sentAt = gateways.nanoTime();
    if (priority == Priority.INSTANT) {
      gateway.awaited.add(this);
    }
    Request request =
        new Request(
            "POST",
            gateway.url(),
            FrameAnswer.PATH,
            Map.of("content-type", FrameAnswer.FRAME_TYPE),
            body,
            timeout);
    gateway.send(
        priority.mark(SameRelease.authorize(request, token)), this::read, this::ended, this::read);
  }

  long sentAt() {
    return sentAt;
  }

  /** Adds to the time for which it has been overtaken, and gives the sum. */
  long fellBehind(long nanos) {
    behindNanos += nanos;
    return behindNanos;
  }

  /** The rows that are at their banks stay. */
  void giveUpUntaken() {
    anyPassed = false;
    for (Part part : parts) {
      fail(part, (BitSet) part.untaken.clone(), Silence.UNKNOWN, 0);
    }
  }

  private void read(Response part) {
    try {
      if (!garbled) {
        reader.read(part.body());
      }
    } catch (InvalidException | JsonException wrong) {
      garbled = true;
      LOG.log(Level.WARNING, gateway.url() + " garbled its answer: " + wrong.getMessage());
    }
  }

  private void ended(HttpResult result) {
    switch (result) {
      case HttpResult.Answered(Response response) when response.status() == 200 -> {
        read(response);
        if (parts.stream().anyMatch(part -> !part.owed.isEmpty())) {
          gateway.avoid();
          failAll(Silence.UNKNOWN, FAILED_PAUSE_MILLIS);
        }
      }
      case HttpResult.Answered(Response response) -> refused(Problem.from(response));
      case HttpResult.NotSent _ -> failAll(Silence.NOT_SENT, FAILED_PAUSE_MILLIS);
      case HttpResult.Unknown _ -> failAll(Silence.UNKNOWN, FAILED_PAUSE_MILLIS);
    }
  }

  private void refused(Problem problem) {
    if (problem.status() == 429) {
      failAll(Silence.NOT_SENT, BUSY_PAUSE_MILLIS);
      return;
    }
    // It may be the only one that lacks the newest token, or runs another release.
    gateway.refused(problem);
    if (problem.status() < 500) {
      failAll(Silence.REFUSED, NO_GATEWAY_PAUSE_MILLIS);
    } else {
      failAll(
          GatewayLink.mayHaveActed(problem) ? Silence.UNKNOWN : Silence.NOT_SENT,
          FAILED_PAUSE_MILLIS);
    }
  }

  private void failAll(Silence why, long pauseMillis) {
    anyPassed = false;
    long pause = !gateway.isUp() && gateways.anyUpBut(gateway) ? 0 : pauseMillis;
    for (Part part : parts) {
      fail(part, (BitSet) part.open.clone(), why, pause);
    }
  }

  private void fail(Part part, BitSet positions, Silence why, long pauseMillis) {
    if (!positions.isEmpty()) {
      gaveUpSome = true;
      close(part, positions);
      putOff(part, positions, why, pauseMillis);
    }
  }

  /** A row that no running gateway will take must not hold the place of one that could be paid. */
  private void putOff(Part part, BitSet positions, Silence why, long pauseMillis) {
    BitSet stranded = byBank.refusedByAllThatAreUp(part.first, positions);
    positions.andNot(stranded);
    if (!positions.isEmpty()) {
      part.listener.unanswered(positions, why, pauseMillis);
    }
    if (!stranded.isEmpty()) {
      part.listener.unanswered(stranded, why, NO_GATEWAY_PAUSE_MILLIS);
    }
  }

  @Override
  public void taken(BitSet rows) {
    anyPassed = true;
    forEachPart(
        rows,
        (part, positions) -> {
          positions.and(part.untaken);
          if (!positions.isEmpty()) {
            take(part, positions);
            part.listener.taken(positions);
          }
        });
  }

  @Override
  public void executed(BitSet rows) {
    anyPassed = true;
    if (gaveUpSome && priority == Priority.INSTANT) {
      forEachPart(
          rows,
          (part, positions) -> {
            positions.andNot(part.open);
            if (!positions.isEmpty()) {
              part.listener.executedAfterAll(positions);
            }
          });
    }
    end(
        rows,
        (part, positions) -> {
          noteWorking(part, positions);
          part.listener.executed(positions);
        });
  }

  @Override
  public void spent(BitSet rows) {
    anyPassed = true;
    end(
        rows,
        (part, positions) -> {
          byBank.forget(part.first, positions);
          part.listener.spent(positions);
        });
  }

  @Override
  public void replied(BitSet rows, PaymentReply reply) {
    anyPassed |= reply.atBank();
    end(
        rows,
        (part, positions) -> {
          if (reply.result() instanceof PaymentResult.Retry retry) {
            heed(retry, part, positions);
          } else if (reply.result() instanceof PaymentResult.Refused refused
              && refused.reason() == PaymentResult.Refusal.WRONG_BANK) {
            leaveToOthers(part, positions);
          } else if (reply.atBank() || !reply.bankCode().isEmpty()) {
            noteWorking(part, positions);
          } else if (reply.result() instanceof PaymentResult.InDoubt) {
            byBank.doubted(part.first, positions, gateway);
          } else {
            byBank.forget(part.first, positions);
          }
          if (!positions.isEmpty()) {
            part.listener.replied(positions, reply);
          }
        });
  }

  @Override
  public void crowded() {
    gateways.spread();
  }

  @Override
  public void room(String bank, int rows) {
    // Only banks that were asked about are kept, whatever the gateway names.
    BankRoom room = gateway.banks.get(bank);
    if (room != null) {
      room.report(rows, gateways.nanoTime());
      byBank.roomMayHaveGrown();
    }
  }

  private void noteWorking(Part part, BitSet positions) {
    byBank.forget(part.first, positions);
    long now = gateways.nanoTime();
    for (int at = positions.nextSetBit(0); at >= 0; at = positions.nextSetBit(at + 1)) {
      part.bankAt(at).works(now);
    }
  }

  private void heed(PaymentResult.Retry retry, Part part, BitSet positions) {
    switch (retry.reason()) {
      // It may be the one that is cut off.
      case STALE_STATUS, LEDGER_UNREACHABLE -> gateway.avoid();
      case OVERLOADED -> gateway.turnedWorkAway();
      case BANK_DOWN -> {
        if (OwnWait.in(retry).isEmpty()) {
          positions.stream().forEach(at -> part.bankAt(at).calledDown(gateways.nanoTime()));
          leaveCashOutsToThoseThatPay(part, positions);
        } else {
          noteWorking(part, positions);
        }
      }
      // Or a crowd that waits for reasons of its own would use up every probe of a bank that is
      // back.
      case AWAITING_AUDIT -> noteWorking(part, positions);
      case SUSPENDED -> {}
    }
  }

  /**
   * Takes out of {@code positions} the cash-outs whose bank answers another gateway. This one may
   * have been cut off, and its word would send them to the backlog.
   */
  private void leaveCashOutsToThoseThatPay(Part part, BitSet positions) {
    if (priority == Priority.INSTANT) {
      var left = new BitSet();
      positions.stream().forEach(at -> left.set(at, byBank.isAnswering(part.bankAt(at).bank)));
      positions.andNot(left);
      putOff(part, left, Silence.NOT_SENT, 0);
    }
  }

  /** Takes out of {@code positions} the rows that some gateway has yet to refuse. */
  private void leaveToOthers(Part part, BitSet positions) {
    var left = new BitSet();
    for (int at = positions.nextSetBit(0); at >= 0; at = positions.nextSetBit(at + 1)) {
      var slot = new SlotId(part.first.lane(), part.first.slot() + at);
      left.set(at, !byBank.refused(slot, gateway, part.bankAt(at)));
    }
    positions.andNot(left);
    putOff(part, left, Silence.NOT_SENT, 0);
  }

  private void end(BitSet rows, BiConsumer<Part, BitSet> tell) {
    forEachPart(
        rows,
        (part, positions) -> {
          part.owed.andNot(positions);
          positions.and(part.open);
          if (!positions.isEmpty()) {
            close(part, positions);
            tell.accept(part, positions);
          }
        });
  }

  private void forEachPart(BitSet rows, BiConsumer<Part, BitSet> action) {
    for (int row = rows.nextSetBit(0); row >= 0; ) {
      int frame = row / BatchHeader.MAX_COUNT;
      InvalidException.require(frame < parts.size(), "a result is for no frame");
      int end = FrameAnswer.row(frame + 1, 0);
      Part part = parts.get(frame);
      BitSet positions = rows.get(FrameAnswer.row(frame, 0), end);
      var unowed = (BitSet) positions.clone();
      unowed.andNot(part.owed);
      InvalidException.require(unowed.isEmpty(), "a result came twice, or for no row");
      action.accept(part, positions);
      row = rows.nextSetBit(end);
    }
  }

  private void close(Part part, BitSet positions) {
    if (part.untaken.intersects(positions)) {
      var late = (BitSet) positions.clone();
      late.and(part.untaken);
      take(part, late);
    }
    part.open.andNot(positions);
    gateway.open -= positions.cardinality();
    if (priority == Priority.BULK) {
      positions.stream().forEach(at -> part.bankAt(at).open--);
    }
  }

  private void take(Part part, BitSet positions) {
    int count = positions.cardinality();
    part.untaken.andNot(positions);
    gateway.untaken -= count;
    untaken -= count;
    if (priority == Priority.BULK) {
      positions.stream().forEach(at -> part.bankAt(at).untaken--);
      byBank.roomMayHaveGrown();
      return;
    }
    if (anyPassed) {
      gateway.tookAt = gateways.nanoTime();
    }
    if (untaken == 0) {
      gateway.awaited.remove(this);
      if (anyPassed) {
        gateways.passed(gateway, sentAt);
      }
    }
  }
}
