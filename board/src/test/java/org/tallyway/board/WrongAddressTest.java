package org.tallyway.board;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.runtime.Health;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcRequest;

/** A node that is not ready names the trust file that is wrong. Board-0 leads. */
class WrongAddressTest {
  @Test
  void aLeaderThatHoldsAWrongAddressIsNamedByTheNodeThatItMisses() {
    assertThat(healthOfBoard3After(0, "board-3").detail())
        .contains("check the peer address of board-3 in the trust file of board-0");
  }

  @Test
  void aNodeThatHoldsAWrongAddressForItsLeaderBlamesItsOwn() {
    assertThat(healthOfBoard3After(3, "board-0").detail())
        .startsWith("it hears its leader, board-0, but cannot reach it");
  }

  private static Health healthOfBoard3After(int holder, String missed) {
    var rig = new BoardRig(1, Timing.DEFAULT);
    rig.nodes.get(holder).transport = rpc -> new Misdialling(rpc, missed);
    rig.crash(holder);
    rig.clock.runFor(Duration.ofSeconds(3));
    rig.elect(0);
    rig.clock.runFor(Duration.ofSeconds(5));
    return rig.nodes.get(3).core().health();
  }

  private record Misdialling(Rpc real, String missed) implements Rpc {
    @Override
    public void serve(RpcMethod method, Loop loop, Consumer<RpcRequest> handler) {
      real.serve(method, loop, handler);
    }

    @Override
    public RpcPeer connect(String node, Loop loop) {
      return real.connect(node.equals(missed) ? "nobody" : node, loop);
    }
  }
}
