package org.tallyway.log;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.tallyway.archive.Archive;
import org.tallyway.archive.store.Flaw;
import org.tallyway.log.state.Lane;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.runtime.rpc.RpcResult;
import org.tallyway.runtime.store.DamagedException;

/**
 * Mends bad records of the archive with a peer's. A whole copy needs a peer with no flaw at all,
 * and this needs only one whose flaws lie elsewhere. Used on the replica's loop.
 */
final class Mending {
  private static final System.Logger LOG = System.getLogger(Mending.class.getName());
  private static final RpcMethod RECORDS = RpcMethod.of("log.records", Role.LOG);
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final int MAX_RECORD_BYTES = 1 << 20;

  /** A whole copy gets the first chance, since it also replaces damage that nothing has met yet. */
  private static final int PERIODS_LEFT_TO_A_COPY = 10;

  private final Lane lane;
  private final Loop loop;
  private final Rpc rpc;
  private final Supplier<List<String>> peers;
  private final Executor disk;
  private int flawedPeriods;

  Mending(Lane lane, Loop loop, Rpc rpc, Supplier<List<String>> peers, Executor disk) {
    this.lane = lane;
    this.loop = loop;
    this.rpc = rpc;
    this.peers = peers;
    this.disk = disk;
  }

  void start() {
    rpc.serve(
        RECORDS,
        loop,
        request -> {
          Flaw flaw = Decoder.parse(request.body(), Flaw::decode);
          disk.execute(() -> lend(request, flaw));
        });
    loop.every(PERIOD, () -> lane.archive().ifPresent(this::review));
  }

  private void review(Archive archive) {
    List<Flaw> flaws = archive.flaws();
    flawedPeriods = flaws.isEmpty() ? 0 : flawedPeriods + 1;
    List<String> names = peers.get();
    if (flawedPeriods > PERIODS_LEFT_TO_A_COPY && !names.isEmpty()) {
      String peer = names.get(flawedPeriods % names.size());
      borrow(archive, flaws.get(flawedPeriods / names.size() % flaws.size()), peer);
    }
  }

  private void borrow(Archive archive, Flaw flaw, String name) {
    RpcPeer peer = rpc.connect(name, loop);
    peer.call(
        RECORDS,
        flaw.toBytes(),
        PATIENCE,
        result -> {
          peer.close();
          if (result instanceof RpcResult.Reply(byte[] body)) {
            List<byte[]> records =
                Decoder.parse(
                    body, in -> in.list(body.length, from -> from.bytes(MAX_RECORD_BYTES).array()));
            disk.execute(() -> mend(archive, flaw, records));
          }
        });
  }

  private void mend(Archive archive, Flaw flaw, List<byte[]> records) {
    try {
      archive.mend(flaw, records);
    } catch (DamagedException misfit) {
      LOG.log(Level.WARNING, "A peer''s records do not fit {0}: {1}", flaw, misfit.getMessage());
      return;
    }
    LOG.log(Level.INFO, "Mended {0} with a peer''s records", flaw);
    if (archive.flaws().isEmpty()) {
      lane.replica().reportMended();
    }
  }

  private void lend(RpcRequest request, Flaw flaw) {
    List<byte[]> records =
        lane.archive().map(archive -> archive.recordsFor(flaw)).orElse(List.of());
    if (records.isEmpty()) {
      request.decline("this replica has no sound record there");
    } else {
      Wire run = out -> out.list(records, (to, record) -> to.bytes(Bytes.wrap(record)));
      request.reply(run.toBytes());
    }
  }
}
