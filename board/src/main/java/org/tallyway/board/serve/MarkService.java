package org.tallyway.board.serve;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.tallyway.protocol.wire.InvalidException.require;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.tallyway.board.block.WriteKind;
import org.tallyway.board.state.BoardState;
import org.tallyway.client.board.marks.AttestedMark;
import org.tallyway.client.board.marks.HeldMark;
import org.tallyway.client.board.marks.MarkCall;
import org.tallyway.client.board.marks.MarkSubject;
import org.tallyway.protocol.amendment.Seats;
import org.tallyway.protocol.board.PartySignature;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Level;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.rpc.RpcRequest;

/**
 * Tells a lane or a shard which mark the board holds for it, and signs and takes a later one.
 *
 * @param key this node's own
 */
public record MarkService(Supplier<Trust> trust, SigningKey key, Desk desk, Relay relay) {
  private static final Duration WAIT_FOR_A_BLOCK = Duration.ofSeconds(1);

  /** Takes a {@link MarkCall}. */
  public void answer(RpcRequest request) {
    // The operator's calls must not be able to crowd out the ledger's.
    Priority priority = request.callerRole() == Role.LEDGER ? Priority.LEDGER : Priority.OPERATOR;
    Peers.answer(
        request,
        desk.take(
            priority,
            Optional.empty(),
            request.body().length,
            turn -> handle(request, turn).thenApply(MarkCall.Reply::toBytes)));
  }

  private CompletableFuture<MarkCall.Reply> handle(RpcRequest request, Desk.Turn turn) {
    MarkCall call = Decoder.parse(request.body(), MarkCall::decode);
    if (call.offered().isEmpty()) {
      // After a full stop the board waits for a lane's leader, whose election may wait for this.
      CompletableFuture<Visit> current =
          request.callerRole() == Role.LOG ? desk.currentHoweverOld(turn) : desk.current(turn);
      return current.thenApply(visit -> reply(visit, call, Optional.empty()));
    }
    MarkSubject subject = call.subject();
    require(
        trust
            .get()
            .node(request.caller())
            .filter(node -> node.role() == subject.topic().role())
            .filter(node -> node.group() == subject.group())
            .isPresent(),
        "only a node of that group may offer its mark");
    return desk.recent(turn, 0).thenCompose(visit -> take(visit, call, call.offered().get()));
  }

  private CompletableFuture<MarkCall.Reply> take(Visit visit, MarkCall call, AttestedMark offered) {
    if (!held(visit, call).yieldsTo(offered.mark())) {
      return completedFuture(reply(visit, call, Optional.empty()));
    }
    Genesis genesis = trust.get().genesis();
    Seats seats = visit.state().amendments().seats(genesis);
    byte[] message = offered.mark().signedBytes(genesis);
    int seat =
        seats
            .seatOf(key.publicKey())
            .orElseThrow(() -> Problem.unavailable("This node holds no seat."));
    var own = new PartySignature(seat, key.sign(message));
    Optional<PartySignature> other =
        offered.signatures().stream()
            .filter(each -> each.party() != seat && seats.verifies(each, message))
            .findFirst();
    if (other.isEmpty()) {
      return completedFuture(reply(visit, call, Optional.of(own)));
    }
    var item =
        new AttestedMark(
            offered.mark(),
            Stream.of(own, other.get())
                .sorted(Comparator.comparingInt(PartySignature::party))
                .toList());
    if (call.overdue()) {
      var _ = relay.offer(visit, WriteKind.MARKS, List.of(item));
    } else {
      relay.offerIfLeading(visit, WriteKind.MARKS, item);
    }
    return desk.until(visit, later -> !held(later, call).yieldsTo(item.mark()), WAIT_FOR_A_BLOCK)
        .thenApply(last -> reply(last, call, Optional.of(own)));
  }

  private static MarkCall.Reply reply(Visit visit, MarkCall call, Optional<PartySignature> own) {
    return new MarkCall.Reply(held(visit, call), own);
  }

  private static HeldMark held(Visit visit, MarkCall call) {
    BoardState state = visit.state();
    return state.level() < Level.FOURTH
        ? HeldMark.NOT_KEPT
        : new HeldMark(true, state.markOf(call.subject()));
  }
}
