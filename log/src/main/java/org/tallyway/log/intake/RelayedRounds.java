package org.tallyway.log.intake;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.book.Origin;
import org.tallyway.log.intake.RelayedAnswers.Told;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.ResultSink;
import org.tallyway.runtime.rpc.LeaderCalls;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.runtime.rpc.RpcResult;

/**
 * Rounds on their way between a log node and a lane's leader. The call stays open while its payouts
 * are at their banks, and each answer comes back as soon as it is known. If the leader is lost, the
 * next is sent the rows that have no answer.
 */
final class RelayedRounds {
  private static final RpcMethod METHOD = RpcMethod.of("log.round", Role.LOG);
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(1);

  /** {@code places} names each row in the answers. */
  record Offer(
      Call.Step step,
      Origin origin,
      Priority priority,
      boolean wantsReceipts,
      long waitMillis,
      List<Integer> places,
      List<Decision> rows)
      implements Wire {
    static Offer decode(Decoder in) {
      var offer =
          new Offer(
              in.choice(Call.Step.values()),
              Origin.decode(in),
              in.choice(Priority.values()),
              in.bool(),
              in.number((int) LONGEST_WAIT.toMillis()),
              in.list(Admission.ROUND, from -> from.number(Admission.ROUND - 1)),
              in.list(
                  Admission.ROUND, from -> Decision.parse(from.bytes(from.remaining()).array())));
      InvalidException.require(offer.places.size() == offer.rows.size(), "a row has no place");
      return offer;
    }

    @Override
    public void encode(Encoder out) {
      out.choice(step).put(origin).choice(priority).bool(wantsReceipts).number(waitMillis);
      out.list(places, (to, place) -> to.number(place));
      out.list(rows, (to, each) -> to.bytes(each.toBytes()));
    }
  }

  private final Leaders leaders;
  private final Admission door;

  /** Starts serving other nodes' rounds. */
  RelayedRounds(Leaders leaders, Admission door) {
    this.leaders = leaders;
    this.door = door;
    Loop loop = leaders.loop();
    leaders.serve(
        METHOD,
        request -> {
          Offer offer = Decoder.parse(request.body(), Offer::decode);
          var answers = new Serving(loop, request, offer.places());
          if (offer.rows().isEmpty()) {
            answers.taken();
            return;
          }
          door.admit(
              new Call(
                  loop,
                  offer.step(),
                  offer.origin(),
                  offer.priority().urgency(),
                  offer.wantsReceipts(),
                  loop.nanoTime() + Duration.ofMillis(offer.waitMillis()).toNanos(),
                  offer.rows(),
                  answers));
        });
  }

  /**
   * Call it on the round's loop.
   *
   * @param leadsItself whether this node has become the lane's leader. Any thread may ask.
   */
  void relay(int lane, Call round, BooleanSupplier leadsItself) {
    leaders.callInParts(lane, METHOD, round.timeLeft(), new Asking(round, leadsItself));
  }

  private final class Asking implements LeaderCalls.LongCall {
    private final Call round;
    private final Replies replies;

    /** The round's loop clears these, and the one that carries the call reads them. */
    private final BitSet open = new BitSet();

    private final BooleanSupplier leadsItself;

    /** Whether the last call had no rows, since they can go straight to this node's own door. */
    private volatile boolean keptBack;

    Asking(Call round, BooleanSupplier leadsItself) {
      this.leadsItself = leadsItself;
      this.round = round;
      replies = new Replies(round);
      open.set(0, round.rows().size());
    }

    private synchronized List<Integer> openRows() {
      return open.stream().boxed().toList();
    }

    @Override
    public byte[] body() {
      keptBack = leadsItself.getAsBoolean();
      List<Integer> places = keptBack ? List.of() : openRows();
      return new Offer(
              round.step(),
              round.origin(),
              round.priority(),
              round.wantsReceipts(),
              Math.min(round.timeLeft().toMillis(), LONGEST_WAIT.toMillis()),
              places,
              places.stream().map(round.rows()::get).toList())
          .toBytes();
    }

    @Override
    public void heard(byte[] part, boolean otherCopy) {
      round.loop().execute(() -> read(parse(part), otherCopy));
    }

    @Override
    public void ended(RpcResult result, boolean otherCopy) {
      round
          .loop()
          .execute(
              () -> {
                // The reply may be an earlier leader's, even if the last call had no rows.
                if (result instanceof RpcResult.Reply(byte[] body)) {
                  readResults(parse(body), otherCopy);
                }
                if (keptBack) {
                  admitHere(otherCopy || result instanceof RpcResult.Unknown);
                  return;
                }
                for (int row : openRows()) {
                  String id = round.rows().get(row).id();
                  tell(
                      row,
                      new Answer.Decided(NoReceiptResults.noLeader(id)),
                      otherCopy || !(result instanceof RpcResult.NotDone));
                }
              });
    }

    private void admitHere(boolean inDoubt) {
      List<Integer> places = openRows();
      var sink =
          new ResultSink<Answer>() {
            @Override
            public void put(int index, Answer answer) {
              tell(places.get(index), answer, inDoubt);
            }

            @Override
            public void taken() {
              places.forEach(replies::leave);
            }
          };
      if (!places.isEmpty()) {
        door.admit(round.with(round.step(), places.stream().map(round.rows()::get).toList(), sink));
      }
    }

    private RelayedAnswers parse(byte[] part) {
      return RelayedAnswers.parse(part, row -> round.rows().get(row).id());
    }

    private void read(RelayedAnswers part, boolean inDoubt) {
      readResults(part, inDoubt);
      if (part.taken()) {
        openRows().forEach(replies::leave);
      }
    }

    private void readResults(RelayedAnswers part, boolean inDoubt) {
      part.answers().forEach(each -> tell(each.row(), each.answer(), inDoubt));
    }

    /** Two leaders may answer the same row. */
    private void tell(int row, Answer answer, boolean inDoubt) {
      synchronized (this) {
        if (!open.get(row)) {
          return;
        }
        open.clear(row);
      }
      replies.end(row, inDoubt ? answer.afterDoubt() : answer);
    }
  }

  /** Sends what has gathered once a loop turn. */
  private static final class Serving implements ResultSink<Answer> {
    private final Loop loop;
    private final RpcRequest request;
    private final List<Integer> places;
    private final List<Told> unsent = new ArrayList<>();
    private int missing;
    private boolean taken;
    private boolean due;
    private boolean replied;

    Serving(Loop loop, RpcRequest request, List<Integer> places) {
      this.loop = loop;
      this.request = request;
      this.places = places;
      missing = places.size();
    }

    @Override
    public void put(int index, Answer answer) {
      missing--;
      unsent.add(new Told(places.get(index), answer));
      sendSoon();
    }

    @Override
    public void taken() {
      taken = true;
      sendSoon();
    }

    private void sendSoon() {
      if (!due && !replied) {
        due = true;
        loop.execute(this::send);
      }
    }

    private void send() {
      byte[] part = new RelayedAnswers(taken, unsent).toBytes();
      unsent.clear();
      taken = false;
      due = false;
      replied = missing == 0;
      if (replied) {
        request.reply(part);
      } else {
        request.replyInPart(part);
      }
    }
  }
}
