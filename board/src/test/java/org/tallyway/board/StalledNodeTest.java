package org.tallyway.board;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tallyway.client.board.BoardClient;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.StatusFeed;
import org.tallyway.client.board.WindowWrite;
import org.tallyway.client.board.wire.BoardCall;
import org.tallyway.client.board.wire.BoardCalls;
import org.tallyway.client.board.wire.BoardTransport;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.runtime.rpc.RpcResult;

/** Board-0 serves reads well, and answers every write at once without passing it on. */
class StalledNodeTest {
  private final BoardRig rig = new BoardRig(10, Timing.DEFAULT);

  static Stream<Progress> excuses() {
    return Stream.of(new Progress.Overloaded(), new Progress.Queued(), new Progress.Refused("no"));
  }

  @ParameterizedTest
  @MethodSource("excuses")
  void aClientThatFollowsItsStatusStillGetsWindowsSealsAndDemandsThrough(Progress excuse) {
    rig.pledge();
    BoardClient client = clientOfStalledNode(excuse);
    var _ = new StatusFeed(client, rig.loop, StatusFeed.Pace.EVERY_BLOCK);

    var reservation = new WindowWrite(List.of(), List.of(rig.cast.reservation(0, 0)));
    assertThat(repeat(() -> rig.await(client.write(reservation))))
        .contains(new Progress.Confirmed());

    Cast.Filled window = rig.cast.fill(rig.status().lane(0).open().getLast(), 9);
    var seal = new WindowWrite(List.of(window.seal()), List.of());
    assertThat(rig.await(client.write(seal)).value()).containsExactly(new Progress.Confirmed());

    List<Filing> filings = List.of(window.demand(3));
    assertThat(repeat(() -> rig.await(client.demand(filings))))
        .hasAtLeastOneElementOfType(Progress.Open.class);
  }

  private List<Progress> repeat(Supplier<Certified<List<Progress>>> call) {
    return Stream.generate(
            () -> {
              rig.clock.runFor(Duration.ofMillis(300));
              return call.get().value().getFirst();
            })
        .limit(3)
        .toList();
  }

  private BoardClient clientOfStalledNode(Progress excuse) {
    BoardTransport real = rig.newTransport();
    BoardTransport stalled =
        (node, call, request, done) -> {
          if (node != 0 || call.equals(BoardCalls.STATUS)) {
            real.send(node, call, request, done);
            return;
          }
          long least = call.asked().parse(request).leastHeight();
          real.send(
              node,
              BoardCalls.STATUS,
              BoardCalls.STATUS.asked().toBytes(new BoardCall.Asked<>(least, false)),
              status -> done.accept(new RpcResult.Reply(under(status, excuse))));
        };
    return new BoardClient(rig.cast.genesis, rig.loop, stalled, () -> 0);
  }

  private static byte[] under(RpcResult status, Progress excuse) {
    var certificate =
        BoardCalls.STATUS.answered().parse(((RpcResult.Reply) status).body()).certificate();
    return BoardCalls.WRITE.answered().toBytes(new Certified<>(certificate, List.of(excuse)));
  }
}
