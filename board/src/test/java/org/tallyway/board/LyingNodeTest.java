package org.tallyway.board;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallyway.client.board.BoardClient;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.DemandAnswer;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.wire.BoardCall;
import org.tallyway.client.board.wire.BoardCalls;
import org.tallyway.client.board.wire.BoardTransport;
import org.tallyway.protocol.board.AccountOrder;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.runtime.rpc.RpcResult;

/** Board-0, which is asked first, answers one kind of call falsely under true certificates. */
class LyingNodeTest {
  private final BoardRig rig = new BoardRig(10, Timing.DEFAULT);
  private final ReservedWindow reserved = rig.reserve(0);
  private final Cast.Filled window = rig.cast.fill(reserved, 9);

  @Test
  void answersThatANodeCallsConfirmedAndDropsReachAnother() {
    rig.seal(window.seal());
    Filing filing = window.demand(3);
    assertThat(repeat(() -> demand(rig.client, filing)).getLast())
        .isInstanceOf(Progress.Open.class);
    BoardClient client = lying(BoardCalls.ANSWER, List.of(new Progress.Confirmed()));
    List<DemandAnswer> answers = List.of(window.answer(filing.demand()));

    repeat(() -> rig.await(client.answer(answers)).value().getFirst());

    assertThat(rig.status().openDemands()).isZero();
  }

  @Test
  void aNodeThatRepeatsATrueOpenIsLeft() {
    rig.seal(window.seal());
    Filing filing = window.demand(3);
    repeat(() -> demand(rig.client, filing));
    Certified<List<Progress>> open = rig.await(rig.client.demand(List.of(filing)));
    rig.await(rig.client.answer(List.of(window.answer(filing.demand()))));
    BoardClient client = replaying(BoardCalls.DEMAND, open);

    List<Progress> heard = repeat(() -> demand(client, filing));

    assertThat(heard.getFirst()).isInstanceOf(Progress.Open.class);
    assertThat(heard.getLast()).isInstanceOf(Progress.Answered.class);
  }

  @Test
  void theProofOfAnotherLeafIsNoAnswer() {
    rig.seal(window.seal());
    Filing contradicted = rig.cast.fill(reserved, 9).demand(3);
    var sealed = rig.await(rig.client.windows(0, 0, 1));
    Progress otherLeaf =
        new Progress.Answered(
            window.answer(contradicted.demand()).answer(), sealed.value().getFirst());
    BoardClient client =
        replaying(BoardCalls.DEMAND, new Certified<>(sealed.certificate(), List.of(otherLeaf)));

    assertThat(repeat(() -> demand(client, contradicted)))
        .noneMatch(Progress.Answered.class::isInstance)
        .anyMatch(Progress.Open.class::isInstance);
  }

  @Test
  void anOrderIsConfirmedOnlyOnceTheFundsShowIt() {
    BoardClient client = lying(BoardCalls.ORDER, new Progress.Confirmed());
    var order = rig.cast.order(0, new AccountOrder.PostBond(5));

    assertThat(rig.await(client.order(order)).value()).isEqualTo(new Progress.Queued());
    assertThat(rig.await(client.order(order)).value()).isEqualTo(new Progress.Confirmed());
    assertThat(rig.await(rig.client.funds()).value().bond()).isEqualTo(Cast.BOND + 5);
  }

  @Test
  void oneNodesRefusalIsNeverPassedOnHoweverOftenItIsGiven() {
    Certificate certificate = rig.await(rig.client.status(0, false)).certificate();
    Progress no = new Progress.Refused("no");
    byte[] ofOrder = BoardCalls.ORDER.answered().toBytes(new Certified<>(certificate, no));
    byte[] ofDemand =
        BoardCalls.DEMAND.answered().toBytes(new Certified<>(certificate, List.of(no)));
    BoardTransport onlyTheLiar =
        (node, call, _, done) ->
            rig.loop.execute(
                () ->
                    done.accept(
                        node == 0
                            ? new RpcResult.Reply(
                                call.equals(BoardCalls.ORDER) ? ofOrder : ofDemand)
                            : new RpcResult.NotDone("down")));
    var client = new BoardClient(rig.cast.genesis, rig.loop, onlyTheLiar, () -> 0);
    var order = rig.cast.order(0, new AccountOrder.PostBond(5));

    assertThat(repeat(() -> rig.await(client.order(order)).value())).allMatch(Progress::isPending);
    assertThat(repeat(() -> demand(client, window.demand(3)))).allMatch(Progress::isPending);
    assertThat(rig.await(rig.client.order(rig.cast.order(7, order.message().action()))).value())
        .isInstanceOf(Progress.Refused.class);
  }

  private Progress demand(BoardClient client, Filing filing) {
    return rig.await(client.demand(List.of(filing))).value().getFirst();
  }

  private List<Progress> repeat(Supplier<Progress> call) {
    return Stream.generate(
            () -> {
              Progress progress = call.get();
              rig.clock.runFor(Duration.ofMillis(500));
              return progress;
            })
        .limit(3)
        .toList();
  }

  private <R> BoardClient replaying(BoardCall<?, R> kind, Certified<R> reply) {
    return client(kind, (_, _) -> reply, reply.value());
  }

  private <R> BoardClient lying(BoardCall<?, R> kind, R value) {
    return client(kind, Certified::new, value);
  }

  private <R> BoardClient client(
      BoardCall<?, R> kind, BiFunction<Certificate, R, Certified<R>> lie, R value) {
    BoardTransport real = rig.newTransport();
    BoardTransport front =
        (node, call, request, done) -> {
          if (node != 0 || !call.equals(kind)) {
            real.send(node, call, request, done);
            return;
          }
          var _ =
              rig.client
                  .status(0, false)
                  .thenApply(now -> kind.answered().toBytes(lie.apply(now.certificate(), value)))
                  .thenAccept(reply -> done.accept(new RpcResult.Reply(reply)));
        };
    return new BoardClient(rig.cast.genesis, rig.loop, front, () -> 0);
  }
}
