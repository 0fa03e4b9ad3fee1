package org.tallyway.log.dispatch;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.log.state.Operator;
import org.tallyway.log.state.SignedBatch;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.ResultSink;

/**
 * The payouts that one call has in one signed batch, where they lie side by side. Used on the
 * frame's loop, and makes its results on the call's.
 */
public final class FramePart {
  /** Hears that payouts no longer hold up others. */
  public interface Room {
    /** {@code taken} says that they have reached their banks. */
    void left(int count, boolean taken);
  }

  private final Operator operator;
  private final PayoutCall call;
  private final Room room;
  private final long began;
  private final SignedBatch batch;
  private final int first;
  private final int[] places;
  private final String[] ids;
  private final KeyedBody[] bodies;

  /** The positions whose results this part still owes. */
  private final BitSet untold = new BitSet();

  private final BitSet awaitingAudit = new BitSet();
  private int size;
  private Loop.Timer deadline = () -> {};

  public FramePart(
      Operator operator,
      PayoutCall call,
      Room room,
      long began,
      SignedBatch batch,
      int first,
      int most) {
    this.operator = operator;
    this.call = call;
    this.room = room;
    this.began = began;
    this.batch = batch;
    this.first = first;
    places = new int[most];
    ids = new String[most];
    bodies = new KeyedBody[most];
  }

  public boolean isOf(SignedBatch other) {
    return batch.equals(other);
  }

  /** Adds the payout at the next position. */
  public void add(int place, Decision decision, KeyedBody body) {
    awaitingAudit.set(end(), !decision.kind().paysWorker());
    untold.set(end());
    places[size] = place;
    ids[size] = decision.id();
    bodies[size++] = body;
  }

  int first() {
    return first;
  }

  public int end() {
    return first + size;
  }

  /** The positions that no gateway pays before their window is vouched for. */
  BitSet awaitingAudit() {
    return awaitingAudit;
  }

  long began() {
    return began;
  }

  boolean isInstant() {
    return call.urgency().instant();
  }

  /** Adds the body of each of the positions that is this part's. */
  void addBodies(BitSet positions, List<KeyedBody> to) {
    for (int row = 0; row < size; row++) {
      if (positions.get(first + row)) {
        to.add(bodies[row]);
      }
    }
  }

  /** Call it just before the frame leaves. */
  void startWaiting(Loop loop) {
    long leftNanos = call.deadline() - loop.nanoTime();
    if (leftNanos > 0) {
      deadline =
          loop.schedule(Duration.ofNanos(leftNanos), () -> tell(untold, PaymentOutcome.AT_BANK));
    } else {
      tell(untold, PaymentOutcome.NOT_SENT);
    }
  }

  void leaveDoor(boolean taken) {
    room.left(size, taken);
  }

  /** For a frame that is taken only after it has left the door. */
  void sayTaken() {
    call.loop().dispatch(call.sink()::taken);
  }

  /** Answers those of the positions that this part still owes. */
  void tell(BitSet positions, PaymentOutcome outcome) {
    if (positions.intersects(untold)) {
      BitSet own = take(positions);
      call.loop()
          .dispatch(
              () -> {
                for (int at = own.nextSetBit(0); at >= 0; at = own.nextSetBit(at + 1)) {
                  call.sink()
                      .put(
                          places[at - first],
                          PayoutOrder.logged(
                              operator.genesis(), issued(at, call.wantsReceipts()), outcome));
                }
              });
    }
  }

  /**
   * Hands those of the positions that are this part's to an order of their own, which answers for
   * them from now on. Their loads are added in order.
   */
  PayoutOrder handOn(BitSet positions, Loop loop, List<Courier.Load> loads) {
    BitSet owed = take(positions);
    var order =
        new PayoutOrder(
            operator.genesis(),
            new ResultSink<>() {
              @Override
              public void put(int position, PayoutResult result) {
                if (owed.get(position)) {
                  call.loop().dispatch(() -> call.sink().put(places[position - first], result));
                }
              }

              @Override
              public void taken() {
                call.loop().dispatch(call.sink()::taken);
              }
            });
    positions.get(first, end()).stream()
        .forEach(row -> loads.add(order.add(first + row, issued(first + row, true))));
    if (!owed.isEmpty()) {
      // With no time at all they would read as not sent, and the frame may have gone.
      order.waitAtMost(loop, Duration.ofNanos(Math.max(1, call.deadline() - loop.nanoTime())));
    }
    return order;
  }

  private BitSet take(BitSet positions) {
    var own = (BitSet) positions.clone();
    own.and(untold);
    untold.andNot(own);
    if (untold.isEmpty()) {
      deadline.cancel();
    }
    return own;
  }

  private DecisionResult.Issued issued(int position, boolean withReceipt) {
    String receipt =
        withReceipt
            ? new Receipt(batch.publicPart(position), bodies[position - first]).format()
            : "";
    BatchHeader header = batch.header().message();
    return new DecisionResult.Issued(
        ids[position - first],
        header.lane(),
        header.firstSlot() + position,
        header.window(),
        receipt);
  }
}
