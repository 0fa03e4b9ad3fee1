package org.tallyway.log.payout;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.issue.Decisions;
import org.tallyway.log.issue.Intake;
import org.tallyway.log.issue.PlainIssuer;
import org.tallyway.log.state.Fate;
import org.tallyway.log.state.LeafBatch;
import org.tallyway.log.state.Operator;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.ResultSink;

/**
 * Takes new payouts from the door to their frames, a round at a time. It can only say yes: whatever
 * gets no slot here starts again on the careful path (journal/whole-batches.md).
 */
final class PlainPayouts {
  /** Lighter rounds share one loop, so that one connection brings all their answers. */
  private static final int HEAVY_ROUND = 96;

  private final PlainPath path;
  private final Loop replicaLoop;
  private final Loop lightLoop;
  private final Frames frames;
  private final BiConsumer<PayoutCall, List<Decision>> careful;

  /** On the replica's loop. */
  private List<Piece> round = new ArrayList<>();

  /** {@code careful} is called on the call's loop. */
  PlainPayouts(
      PlainPath path,
      Loop replicaLoop,
      Loop lightLoop,
      Frames frames,
      BiConsumer<PayoutCall, List<Decision>> careful) {
    this.path = path;
    this.replicaLoop = replicaLoop;
    this.lightLoop = lightLoop;
    this.frames = frames;
    this.careful = careful;
  }

  /** Call it on the call's loop. */
  void pay(PayoutCall call, List<Decision> decisions) {
    if (path.issuer().isLeading() && !RefDoor.anyFollows(decisions)) {
      path.intake()
          .admit(decisions.size(), call.urgency(), call.loop(), new Admission(call, decisions));
    } else {
      careful.accept(call, decisions);
    }
  }

  private void endRound() {
    List<Piece> pieces = round;
    round = new ArrayList<>();
    int rows = 0;
    for (Piece piece : pieces) {
      rows += piece.fates.size();
    }
    Loop loop = rows < HEAVY_ROUND ? lightLoop : pieces.getFirst().call.loop();
    loop.execute(() -> send(pieces, loop));
  }

  private void send(List<Piece> pieces, Loop loop) {
    Map<LeafBatch, List<FramePart>> batches = new LinkedHashMap<>();
    pieces.forEach(piece -> piece.divide(batches, loop));
    batches.forEach((batch, parts) -> frames.send(loop, batch, parts));
  }

  /** Counts a call's payouts out of the door. It holds no decision, since it outlives them. */
  private record Door(PayoutCall call, AtomicInteger inside, AtomicInteger untaken) {
    void left(int count, boolean taken) {
      if (inside.addAndGet(-count) == 0) {
        call.leftDoor().run();
      }
      if (taken && untaken.addAndGet(-count) == 0 && call.sink().isStreamed()) {
        call.loop().dispatch(call.sink()::taken);
      }
    }
  }

  private final class Admission implements Intake.Pieces {
    private final PayoutCall call;
    private final List<Decision> decisions;
    private final Door door;

    Admission(PayoutCall call, List<Decision> decisions) {
      this.call = call;
      this.decisions = decisions;
      door =
          new Door(call, new AtomicInteger(decisions.size()), new AtomicInteger(decisions.size()));
    }

    @Override
    public void start(int from, int to, Executor thread, Runnable release) {
      List<Decision> some = decisions.subList(from, to);
      var piece =
          new Piece(call, some, from, new Room(door, new AtomicInteger(to - from), release));
      path.issuer()
          .issue(some, call.oneList(), Priority.of(call.urgency()), call.origin(), thread, piece);
    }

    @Override
    public void refuse(int from, int to) {
      door.left(to - from, false);
      call.loop()
          .dispatch(
              () -> {
                for (int i = from; i < to; i++) {
                  call.sink()
                      .put(i, new PayoutResult.NotLogged(Decisions.overloaded(decisions.get(i))));
                }
              });
    }
  }

  /** Takes the careful path's results for some of a call's payouts. */
  private record Declined(ResultSink<PayoutResult> all, List<Integer> places, boolean inDoubt)
      implements ResultSink<PayoutResult> {
    @Override
    public void put(int index, PayoutResult result) {
      all.put(
          places.get(index),
          inDoubt && result instanceof PayoutResult.NotLogged(var why)
              ? new PayoutResult.NotLogged(Decisions.afterDoubt(why))
              : result);
    }

    @Override
    public boolean isStreamed() {
      return all.isStreamed();
    }

    @Override
    public void taken() {
      all.taken();
    }
  }

  /** A piece's room in the intake, which it keeps until its last payout has left. */
  private record Room(Door door, AtomicInteger inside, Runnable release) implements FramePart.Room {
    @Override
    public void left(int count, boolean taken) {
      if (inside.addAndGet(-count) == 0) {
        release.run();
      }
      door.left(count, taken);
    }
  }

  private final class Piece implements PlainIssuer.Listener {
    private final PayoutCall call;
    private final List<Decision> decisions;
    private final int offset;
    private final Room room;
    private final long began;
    private BitSet places = new BitSet(0);
    private List<KeyedBody> bodies = List.of();
    private List<Fate> fates = List.of();

    Piece(PayoutCall call, List<Decision> decisions, int offset, Room room) {
      this.call = call;
      this.decisions = decisions;
      this.offset = offset;
      this.room = room;
      began = call.loop().nanoTime();
    }

    @Override
    public void declined(BitSet some, boolean inDoubt) {
      List<Decision> declined = some.stream().mapToObj(decisions::get).toList();
      var sink =
          new Declined(
              call.sink(), some.stream().mapToObj(place -> offset + place).toList(), inDoubt);
      PayoutCall rest = call.to(sink, () -> room.left(declined.size(), false));
      call.loop().dispatch(() -> careful.accept(rest, declined));
    }

    @Override
    public void applied(BitSet issued, List<KeyedBody> encrypted, List<Fate> given) {
      places = issued;
      bodies = encrypted;
      fates = given;
      if (round.isEmpty()) {
        replicaLoop.execute(PlainPayouts.this::endRound);
      }
      round.add(this);
    }

    private void tell(List<Map.Entry<Integer, Fate.Uncleared>> uncleared) {
      Operator operator = frames.operator();
      for (var each : uncleared) {
        String id = decisions.get(each.getKey()).id();
        call.sink()
            .put(
                offset + each.getKey(),
                PayoutOrder.uncleared(
                    operator.genesis(), each.getValue().resultFor(id, operator).orElseThrow()));
      }
      room.left(uncleared.size(), true);
    }

    /** Gives each batch the rows that it holds, and declines those that were passed over. */
    void divide(Map<LeafBatch, List<FramePart>> batches, Loop loop) {
      var passed = new BitSet();
      List<Map.Entry<Integer, Fate.Uncleared>> uncleared = new ArrayList<>();
      boolean unsigned = false;
      FramePart part = null;
      int place = -1;
      for (int row = 0; row < fates.size(); row++) {
        place = places.nextSetBit(place + 1);
        if (fates.get(row) instanceof Fate.Placed(LeafBatch batch, int position)
            && ((part != null && part.isOf(batch)) || frames.canSign(batch))) {
          if (part == null || !part.isOf(batch)) {
            part =
                new FramePart(
                    frames.operator(), call, room, began, batch, position, fates.size() - row);
            batches.computeIfAbsent(batch, _ -> new ArrayList<>()).add(part);
          }
          part.add(offset + place, decisions.get(place), bodies.get(row));
        } else if (fates.get(row) instanceof Fate.Uncleared held && frames.canSign(held.batch())) {
          uncleared.add(Map.entry(place, held));
          // A part's payouts lie side by side.
          part = null;
        } else {
          passed.set(place);
          unsigned |= fates.get(row) != Fate.Passed.OVER;
        }
      }
      if (!uncleared.isEmpty()) {
        call.loop().dispatch(() -> tell(uncleared));
      }
      path.meter().issued(fates.size() - passed.cardinality(), loop.nanoTime() - began);
      if (!passed.isEmpty()) {
        declined(passed, unsigned);
      }
    }
  }
}
