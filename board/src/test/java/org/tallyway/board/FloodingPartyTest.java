package org.tallyway.board;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.board.block.WriteKind;
import org.tallyway.board.serve.Relay;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.WindowWrite;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcResult;

/** Board-6 floods the other nodes' peer ports. */
class FloodingPartyTest {
  private final BoardRig rig = new BoardRig(4, Timing.DEFAULT);

  @Test
  void itsOffersLeaveRoomForTheLogsSeal() {
    rig.reserve(0);
    for (RpcPeer node : connectAs(6)) {
      flood(node, "board.offer-operator");
    }
    rig.clock.runFor(Duration.ofMillis(50));

    var write = new WindowWrite(List.of(rig.cast.emptySeal(0, 0)), List.of());
    var reply = rig.client.write(write);
    rig.clock.runFor(Duration.ofMillis(800));

    assertThat(reply).isCompleted();
    assertThat(reply.join().value()).containsExactly(new Progress.Confirmed());
  }

  @Test
  void whatItRelaysForThePublicLeavesRoomForWhatItRelaysForAWatch() {
    RpcPeer leader = connectAs(6).getFirst();
    flood(leader, "board.offer-public");
    rig.clock.runFor(Duration.ofMillis(50));

    assertThat(relay(leader, "board.offer-public")).isInstanceOf(RpcResult.NotDone.class);
    assertThat(relay(leader, "board.offer-node")).isInstanceOf(RpcResult.Reply.class);
  }

  /**
   * As large as the flood's largest, since a caller's small request displaces its own large one.
   */
  private RpcResult relay(RpcPeer leader, String method) {
    var result = new CompletableFuture<RpcResult>();
    leader.call(RpcMethod.of(method), offer(0, 30_000), Duration.ofSeconds(5), result::complete);
    return rig.clock.await(result);
  }

  @ParameterizedTest
  @ValueSource(strings = {"board.stance", "board.table", "board.vote"})
  void onlySoManyOfItsSignedMessagesAreLookedAt(String method) {
    RpcPeer leader = connectAs(6).getFirst();
    List<RpcResult> results = new ArrayList<>();

    for (int i = 0; i < 5_000; i++) {
      leader.call(RpcMethod.of(method), new byte[1], Duration.ofSeconds(5), results::add);
    }
    rig.clock.runFor(Duration.ofSeconds(1));

    assertThat(results)
        .filteredOn(result -> result.toString().contains("too many"))
        .hasSizeGreaterThan(4_000);
    assertThat(rig.leader()).isZero();
  }

  private List<RpcPeer> connectAs(int party) {
    rig.nodes.get(party).kill();
    Rpc rpc = rig.network.attach(BoardRig.NAMES.get(party), Role.BOARD);
    return BoardRig.NAMES.stream().limit(party).map(name -> rpc.connect(name, rig.loop)).toList();
  }

  /** Each of these waits a second for a height that never comes. The small ones fill every gap. */
  private static void flood(RpcPeer node, String method) {
    for (int i = 0; i < 400; i++) {
      node.call(
          RpcMethod.of(method),
          offer(Decoder.MAX_NUMBER, i < 20 ? 30_000 : 1),
          Duration.ofSeconds(5),
          _ -> {});
    }
  }

  private static byte[] offer(long leastHeight, int bytes) {
    return new Relay.Offer(leastHeight, WriteKind.DEMANDS, List.of(Bytes.wrap(new byte[bytes])))
        .toBytes();
  }
}
