package org.tallyway.log.intake;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.dispatch.PayoutCall;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.state.Fate;
import org.tallyway.log.state.LeafBatch;
import org.tallyway.log.state.Operator;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.LeaderCalls;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcRequest;

/**
 * Has a lane's leader log plain payouts that another node has taken. The leader answers with
 * frames, which that node carries, so no slow bank holds a call between the two open.
 */
final class PlainForwarding {
  private static final RpcMethod METHOD = RpcMethod.of("log.payout.plain", Role.LOG);

  /** At most one {@link Intake#PIECE}. */
  private record Offer(boolean oneList, Priority priority, Forwarded payouts) implements Wire {
    static Offer decode(Decoder in) {
      return new Offer(in.bool(), in.choice(Priority.values()), Forwarded.read(in, Intake.PIECE));
    }

    @Override
    public void encode(Encoder out) {
      out.bool(oneList).choice(priority).put(payouts);
    }
  }

  /** A frame, and the place in the offer of each slot that it pays. */
  record Logged(List<Integer> places, Bytes frame) {}

  /** What is in no frame has no slot from this call, unless it is {@code inDoubt}. */
  record Answer(List<Logged> frames, boolean inDoubt) implements Wire {
    static Answer decode(Decoder in) {
      return new Answer(
          in.list(
              Intake.PIECE,
              _ ->
                  new Logged(
                      in.list(Intake.PIECE, _ -> in.number(Intake.PIECE - 1)),
                      in.bytes(in.remaining()))),
          in.bool());
    }

    @Override
    public void encode(Encoder out) {
      out.list(
              frames,
              (_, each) -> out.list(each.places(), (_, at) -> out.number(at)).bytes(each.frame()))
          .bool(inDoubt);
    }
  }

  private final Leaders leaders;
  private final PlainIssuer issuer;
  private final Operator operator;

  /** Starts serving other nodes' offers. */
  PlainForwarding(Leaders leaders, PlainPath path, Operator operator) {
    this.leaders = leaders;
    this.operator = operator;
    issuer = path.issuer();
    Intake intake = path.intake().forPeers();
    leaders.serve(
        METHOD,
        request -> {
          Offer offer = Decoder.parse(request.body(), Offer::decode);
          intake.admit(
              offer.payouts().decisions().size(),
              offer.priority().urgency(),
              leaders.loop(),
              new Serving(offer, request));
        });
  }

  /** Safe to repeat, since a leader declines an id that has a slot. */
  void offer(int lane, PayoutCall call, List<Decision> decisions, LeaderCalls.Ending done) {
    var payouts = new Forwarded(call.origin(), decisions);
    leaders.call(
        lane,
        METHOD,
        new Offer(call.oneList(), Priority.of(call.urgency()), payouts).toBytes(),
        done);
  }

  private final class Serving implements Intake.Pieces, PlainIssuer.Listener {
    /** The offer's rows in one batch. */
    private record Rows(List<Integer> places, BitSet positions, List<KeyedBody> bodies) {}

    private final Offer offer;
    private final RpcRequest request;
    private final AtomicInteger unheard;
    private volatile Executor signer = Runnable::run;
    private volatile Runnable release = () -> {};
    private volatile List<Logged> frames = List.of();
    private volatile boolean inDoubt;

    Serving(Offer offer, RpcRequest request) {
      this.offer = offer;
      this.request = request;
      unheard = new AtomicInteger(offer.payouts().decisions().size());
    }

    @Override
    public void start(int from, int to, Executor thread, Runnable release) {
      signer = thread;
      this.release = release;
      Forwarded payouts = offer.payouts();
      issuer.issue(
          payouts.decisions(), offer.oneList(), offer.priority(), payouts.origin(), thread, this);
    }

    @Override
    public void refuse(int from, int to) {
      heard(to - from);
    }

    @Override
    public void declined(BitSet places, boolean doubted) {
      if (doubted) {
        inDoubt = true;
      }
      heard(places.cardinality());
    }

    @Override
    public void applied(BitSet places, List<KeyedBody> bodies, List<Fate> fates) {
      signer.execute(
          () -> {
            frames = framesOf(places, bodies, fates);
            heard(fates.size());
          });
    }

    private List<Logged> framesOf(BitSet places, List<KeyedBody> bodies, List<Fate> fates) {
      Map<LeafBatch, Rows> batches = new LinkedHashMap<>();
      int place = -1;
      for (int row = 0; row < fates.size(); row++) {
        place = places.nextSetBit(place + 1);
        if (fates.get(row) instanceof Fate.Placed(LeafBatch batch, int position)
            && batch.signed(operator).isPresent()) {
          Rows rows =
              batches.computeIfAbsent(
                  batch, _ -> new Rows(new ArrayList<>(), new BitSet(), new ArrayList<>()));
          rows.places().add(place);
          rows.positions().set(position);
          rows.bodies().add(bodies.get(row));
        } else if (fates.get(row) != Fate.Passed.OVER) {
          inDoubt = true;
        }
      }
      List<Logged> made = new ArrayList<>();
      batches.forEach(
          (batch, rows) -> {
            byte[] frame =
                batch.signed(operator).orElseThrow().frame(rows.positions(), rows.bodies());
            made.add(new Logged(rows.places(), Bytes.wrap(frame)));
          });
      return made;
    }

    private void heard(int count) {
      if (unheard.addAndGet(-count) == 0) {
        release.run();
        request.reply(new Answer(frames, inDoubt).toBytes());
      }
    }
  }
}
