package org.tallyway.replication.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.replication.model.Anchor;
import org.tallyway.replication.rig.Life;
import org.tallyway.replication.rig.Rig;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcResult;

class DonorTest {
  private final Rig rig = Rig.running(3, 1);
  private final CopyProtocol protocol = CopyProtocol.of(Role.LOG);
  private final Life borrower = rig.life("n0");
  private final RpcPeer donor = borrower.rpc.connect("n1", borrower.loop);

  @Test
  void aRequestThatComesAgainAfterItsReleaseGetsAnExportOfItsOwn() {
    rig.commit(5);
    for (long id = 0; id < 20; id++) {
      byte[] need = new CopyProtocol.Need(id, Anchor.founding(rig.listed)).toBytes();
      call(protocol.offer(), need);
      donor.send(protocol.release(), new byte[0]);
      call(protocol.offer(), need);
      rig.clock.runFor(Duration.ofMillis(100));

      var offer =
          Decoder.parse(
              ((RpcResult.Reply) call(protocol.offer(), need)).body(), CopyProtocol.Offer::decode);
      var chunk = new CopyProtocol.Chunk(id, offer.items().size() - 1, 0, 1);
      assertThat(call(protocol.read(), chunk.toBytes())).isInstanceOf(RpcResult.Reply.class);
    }
  }

  private RpcResult call(RpcMethod method, byte[] body) {
    var result = new CompletableFuture<RpcResult>();
    donor.call(method, body, Duration.ofSeconds(1), result::complete);
    return rig.clock.await(result);
  }
}
