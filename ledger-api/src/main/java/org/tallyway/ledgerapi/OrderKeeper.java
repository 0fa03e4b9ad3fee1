package org.tallyway.ledgerapi;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.tallyway.ledgerapi.Keeping.Answer;
import org.tallyway.ledgerapi.Keeping.Page;
import org.tallyway.ledgerapi.Keeping.Place;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.rpc.LeaderCalls;
import org.tallyway.runtime.rpc.RpcResult;

/**
 * A watch's copy of one shard's orders, which it gives back after a rollback. It has calls of its
 * own, so no grant waits for it, and the watch still witnesses a ledger that keeps no orders. One
 * call is out at a time, and each confirms what the last answer gave.
 */
final class OrderKeeper {
  private static final Duration AFTER_NO_ANSWER = Duration.ofMillis(100);

  private final Witness.World world;
  private final LeaderCalls leader;
  private final OrderFile file;
  private final Supplier<Optional<Mark>> mark;
  private List<Place> places;
  private volatile boolean stopped;

  /**
   * @param mark the one that the watch has synced for this shard
   */
  OrderKeeper(
      Witness.World world, String fileName, LeaderCalls leader, Supplier<Optional<Mark>> mark) {
    this.world = world;
    this.leader = leader;
    this.mark = mark;
    file = new OrderFile(world.files().apply(fileName));
    places = file.places();
    world.loop().execute(() -> call(Page.NONE));
  }

  /** On the writer. */
  void close() {
    stopped = true;
    file.close();
  }

  private void call(Page shown) {
    if (!stopped) {
      leader.call(
          Keeping.METHOD,
          new Keeping.Call(mark.get(), places, shown).toBytes(),
          (result, _) -> heard(result));
    }
  }

  private void heard(RpcResult result) {
    if (!(result instanceof RpcResult.Reply(byte[] body))) {
      world.loop().schedule(AFTER_NO_ANSWER, () -> call(Page.NONE));
      return;
    }
    Answer answer = Decoder.parse(body, Answer::decode);
    switch (answer.step()) {
      case NOTHING -> call(Page.NONE);
      case SHOW -> callAfter(() -> file.after(answer.page().after()));
      case KEEP ->
          callAfter(
              () -> {
                file.keep(answer.page());
                return Page.NONE;
              });
    }
  }

  private void callAfter(Supplier<Page> diskWork) {
    world
        .writer()
        .execute(
            () -> {
              if (!stopped) {
                Page shown = diskWork.get();
                List<Place> synced = file.places();
                world
                    .loop()
                    .execute(
                        () -> {
                          places = synced;
                          call(shown);
                        });
              }
            });
  }
}
