package org.tallyway.ledgerapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcResult;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedNetwork;

class NoteKeeperTest {
  private final SimulatedClock clock = new SimulatedClock();
  private final SplittableRandom random = new SplittableRandom(1);
  private final Loop loop = clock.newLoop();
  private final RpcPeer node;
  private MemoryDirectory disk = new MemoryDirectory();
  private NoteKeeper keeper = keeperOn(disk);

  NoteKeeperTest() {
    var network = new SimulatedNetwork(clock, random);
    network.attach("board", Role.BOARD).serve(NoteCall.METHOD, loop, call -> keeper.answer(call));
    node = network.attach("ledger", Role.LEDGER).connect("board", loop);
  }

  @Test
  void itReplacesOnlyTheNoteThatTheCallerHasSeen() {
    assertThat(ask(NoteCall.toRead(0))).contains(NoteCall.NONE);
    assertThat(ask(new NoteCall(0, NoteCall.NONE, note(1)))).contains(note(1));

    assertThat(ask(new NoteCall(0, NoteCall.NONE, note(2)))).contains(note(1));
    assertThat(ask(NoteCall.toRead(0))).contains(note(1));
  }

  /** They are enough to fill each of its two files. */
  @Test
  void theLastNoteThatItAnsweredOutlastsAPowerCut() {
    Bytes held = NoteCall.NONE;
    for (int number = 0; number < 1200; number++) {
      held = ask(new NoteCall(0, held, note(number))).orElseThrow();
      if (random.nextInt(20) == 0) {
        disk = disk.afterCrash(random);
        keeper = keeperOn(disk);
      }
      assertThat(ask(NoteCall.toRead(0))).contains(note(number));
    }
  }

  @Test
  void aReplicaOfAnotherShardIsRefused() {
    assertThat(ask(new NoteCall(1, NoteCall.NONE, note(1)))).isEmpty();
  }

  private NoteKeeper keeperOn(MemoryDirectory files) {
    return new NoteKeeper(loop, loop, files::open, (_, shard) -> shard == 0);
  }

  private Optional<Bytes> ask(NoteCall call) {
    var result = new CompletableFuture<RpcResult>();
    node.call(NoteCall.METHOD, call.toBytes(), Duration.ofSeconds(1), result::complete);
    return clock.await(result) instanceof RpcResult.Reply(byte[] body)
        ? Optional.of(Bytes.wrap(body))
        : Optional.empty();
  }

  private static Bytes note(int number) {
    return Bytes.wrap(
        new Encoder().i32(number).raw(new byte[NoteCall.MAX_NOTE_BYTES - Integer.BYTES]).toArray());
  }
}
