package org.tallyway.client.board;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.tallyway.client.board.wire.BoardCall;
import org.tallyway.client.board.wire.BoardCalls;
import org.tallyway.client.board.wire.BoardTransport;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Race;
import org.tallyway.runtime.rpc.RpcResult;
import org.tallyway.testkit.SimulatedClock;

class BoardQuestionTest {
  private static final BoardCall<?, ?> CALL = BoardCalls.STATUS;

  private final SimulatedClock clock = new SimulatedClock();
  private final Loop loop = clock.newLoop();
  private boolean healed;
  private int calls;

  @Test
  void aNetworkThatHealsAfterEveryNodeWasAskedIsNoticedWithinOnePatience() {
    CompletableFuture<Race.Won<Boolean>> race = ask(_ -> true);
    clock.runFor(CALL.patience().multipliedBy(Genesis.PARTIES));
    assertThat(race).isNotDone();

    healed = true;
    clock.runFor(CALL.patience());

    assertThat(race).isCompleted();
  }

  @Test
  void nodesThatRefuseAreNotHammeredWhileOneIsSilentAndTheCallStillEnds() {
    CompletableFuture<Race.Won<Boolean>> race = ask(node -> node == 0);

    clock.runFor(CALL.timeout());

    assertThat(race).isCompletedExceptionally();
    assertThat(calls)
        .isLessThanOrEqualTo(Genesis.PARTIES + (int) CALL.timeout().dividedBy(CALL.patience()));
  }

  /** Until the network heals, the nodes that are not silent refuse at once. */
  private CompletableFuture<Race.Won<Boolean>> ask(Predicate<Integer> silent) {
    BoardTransport transport =
        (node, call, _, done) -> {
          calls++;
          RpcResult result =
              healed ? new RpcResult.Reply(new byte[0]) : new RpcResult.Unknown("no answer");
          loop.schedule(
              !healed && silent.test(node) ? call.timeout() : Duration.ZERO,
              () -> done.accept(result));
        };
    return new BoardQuestion<>(
            transport, new NodeOrder(0).forCall(CALL.name()), CALL, new byte[0], _ -> true)
        .race(loop, CALL.patience());
  }
}
