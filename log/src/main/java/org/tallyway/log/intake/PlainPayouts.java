package org.tallyway.log.intake;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.dispatch.FramePart;
import org.tallyway.log.dispatch.Frames;
import org.tallyway.log.dispatch.PayoutCall;
import org.tallyway.log.dispatch.PayoutOrder;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.state.Fate;
import org.tallyway.log.state.LeafBatch;
import org.tallyway.log.state.Operator;
import org.tallyway.log.state.SignedBatch;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.receipt.BatchFrame;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.ResultSink;
import org.tallyway.runtime.rpc.RpcResult;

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
  private final PlainForwarding forwarding;
  private final BiConsumer<PayoutCall, List<Decision>> careful;

  /** On the replica's loop. */
  private List<Piece> round = new ArrayList<>();

  /** {@code careful} is called on the call's loop. */
  PlainPayouts(
      PlainPath path,
      Loop replicaLoop,
      Leaders leaders,
      Frames frames,
      BiConsumer<PayoutCall, List<Decision>> careful) {
    this.path = path;
    this.replicaLoop = replicaLoop;
    lightLoop = leaders.loop();
    forwarding = new PlainForwarding(leaders, path, frames.operator());
    this.frames = frames;
    this.careful = careful;
  }

  /** Call it on the call's loop. */
  void pay(PayoutCall call, List<Decision> decisions) {
    if (!RefDoor.anyFollows(decisions)) {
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
    Map<SignedBatch, List<FramePart>> batches = new LinkedHashMap<>();
    pieces.forEach(piece -> piece.divide(batches));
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
      var room = new Room(door, new AtomicInteger(to - from), release);
      Map<Integer, Piece> byLane = new TreeMap<>();
      for (int index = from; index < to; index++) {
        Decision decision = decisions.get(index);
        byLane
            .computeIfAbsent(path.issuer().laneOf(decision), _ -> new Piece(call, room, to - from))
            .add(index, decision);
      }
      byLane.forEach((lane, piece) -> piece.offerTo(lane, thread));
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

  /** Some of a call's payouts, all for one lane. */
  private final class Piece implements PlainIssuer.Listener {
    private final PayoutCall call;
    private final List<Decision> decisions;

    /** Where each stands in the call. */
    private final int[] indexes;

    private final Room room;
    private final long began;
    private BitSet places = new BitSet(0);
    private List<KeyedBody> bodies = List.of();
    private List<Fate> fates = List.of();
    private @Nullable FramePart part;

    Piece(PayoutCall call, Room room, int most) {
      this.call = call;
      this.room = room;
      decisions = new ArrayList<>(most);
      indexes = new int[most];
      began = call.loop().nanoTime();
    }

    void add(int index, Decision decision) {
      indexes[decisions.size()] = index;
      decisions.add(decision);
    }

    void offerTo(int lane, Executor thread) {
      if (path.issuer().leads(lane)) {
        path.issuer()
            .issue(
                decisions,
                call.oneList(),
                Priority.of(call.urgency()),
                call.origin(),
                thread,
                this);
      } else if (call.origin().batch().isEmpty()) {
        forwarding.offer(
            lane,
            call,
            decisions,
            (reply, otherCopy) -> call.loop().execute(() -> forwarded(reply, otherCopy)));
      } else {
        // They wait for approval, so the leader would have no frame to answer with.
        declined(all(), false);
      }
    }

    private BitSet all() {
      var all = new BitSet();
      all.set(0, decisions.size());
      return all;
    }

    private void forwarded(RpcResult reply, boolean otherCopy) {
      BitSet rest = all();
      if (!(reply instanceof RpcResult.Reply(byte[] body))) {
        // The careful path would only wait as long again.
        Declined sink = sinkOf(rest, otherCopy || reply instanceof RpcResult.Unknown);
        for (int i = 0; i < decisions.size(); i++) {
          sink.put(i, new PayoutResult.NotLogged(Decisions.noLeader(decisions.get(i))));
        }
        room.left(decisions.size(), false);
        return;
      }
      var answer = Decoder.parse(body, PlainForwarding.Answer::decode);
      for (PlainForwarding.Logged logged : answer.frames()) {
        BatchFrame frame = BatchFrame.parse(logged.frame().array());
        var batch = SignedBatch.of(frame);
        BitSet positions = frame.toPay();
        List<FramePart> parts = new ArrayList<>();
        int position = -1;
        for (int place : logged.places()) {
          position = positions.nextSetBit(position + 1);
          place(place, frame.body(position), batch, position, parts);
          rest.clear(place);
        }
        frames.send(call.loop(), batch, parts);
      }
      finish(decisions.size(), rest, otherCopy || answer.inDoubt());
    }

    private Declined sinkOf(BitSet some, boolean inDoubt) {
      return new Declined(
          call.sink(), some.stream().mapToObj(place -> indexes[place]).toList(), inDoubt);
    }

    @Override
    public void declined(BitSet some, boolean inDoubt) {
      List<Decision> declined = some.stream().mapToObj(decisions::get).toList();
      PayoutCall rest = call.to(sinkOf(some, inDoubt), () -> room.left(declined.size(), false));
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
                indexes[each.getKey()],
                PayoutOrder.uncleared(
                    operator.genesis(), each.getValue().resultFor(id, operator).orElseThrow()));
      }
      room.left(uncleared.size(), true);
    }

    /** Gives each batch the rows that it holds, and declines those that were passed over. */
    void divide(Map<SignedBatch, List<FramePart>> batches) {
      var passed = new BitSet();
      List<Map.Entry<Integer, Fate.Uncleared>> uncleared = new ArrayList<>();
      boolean unsigned = false;
      int place = -1;
      for (int row = 0; row < fates.size(); row++) {
        place = places.nextSetBit(place + 1);
        if (fates.get(row) instanceof Fate.Placed(LeafBatch batch, int position)
            && batch.signed(frames.operator()).isPresent()) {
          SignedBatch signed = batch.signed(frames.operator()).orElseThrow();
          place(
              place,
              bodies.get(row),
              signed,
              position,
              batches.computeIfAbsent(signed, _ -> new ArrayList<>()));
        } else if (fates.get(row) instanceof Fate.Uncleared held
            && held.batch().signed(frames.operator()).isPresent()) {
          uncleared.add(Map.entry(place, held));
        } else {
          passed.set(place);
          unsigned |= fates.get(row) != Fate.Passed.OVER;
        }
      }
      if (!uncleared.isEmpty()) {
        call.loop().dispatch(() -> tell(uncleared));
      }
      finish(fates.size(), passed, unsigned);
    }

    private void place(
        int place, KeyedBody body, SignedBatch batch, int position, List<FramePart> parts) {
      if (part == null || !part.isOf(batch) || part.end() != position) {
        part =
            new FramePart(
                frames.operator(), call, room, began, batch, position, decisions.size() - place);
        parts.add(part);
      }
      part.add(indexes[place], decisions.get(place), body);
    }

    private void finish(int offered, BitSet passed, boolean inDoubt) {
      path.meter().issued(offered - passed.cardinality(), call.loop().nanoTime() - began);
      if (!passed.isEmpty()) {
        declined(passed, inDoubt);
      }
    }
  }
}
