package org.tallyway.ledgerapi;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.LeaderCalls;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcResult;
import org.tallyway.runtime.store.AppendFile;

/**
 * A watch's memory of how far one shard has got. It shows the leader the mark on its disk, is given
 * a later one, syncs that, and calls again. So each call also confirms the last.
 */
public final class Witness {
  public static final RpcMethod METHOD = RpcMethod.of("ledger.witness", Role.WATCH);

  /** How the names of its files begin. An old copy of one must never be put back. */
  public static final String FILE_PREFIX = "witness-";

  private static final Duration PAUSE_WITHOUT_ANSWER = Duration.ofMillis(100);

  /**
   * All that a witness is handed.
   *
   * @param files opens a file of the watch's by name, creating it if need be
   * @param writer runs one task at a time, which may block
   */
  public record World(Loop loop, Rpc rpc, Function<String, AppendFile> files, Executor writer) {}

  private final World world;
  private final LeaderCalls leader;
  private final MarkFiles files;
  private Optional<Mark> kept;
  private volatile boolean stopped;

  public Witness(World world, int shard, Supplier<List<String>> replicas) {
    this.world = world;
    String name = FILE_PREFIX + shard;
    files = new MarkFiles(world.files().apply(name + "-a"), world.files().apply(name + "-b"));
    kept = files.latest();
    leader =
        new LeaderCalls(
            world.loop(), world.rpc(), replicas, LedgerMethods.LEADS, LeaderCalls.PATIENCE);
    world.loop().execute(this::call);
  }

  /** Completes once the files are closed. Any thread may call it. */
  public CompletableFuture<Void> stop() {
    stopped = true;
    return CompletableFuture.runAsync(files::close, world.writer());
  }

  private void call() {
    if (stopped) {
      leader.close();
    } else {
      leader.call(METHOD, Mark.OR_NONE.encode(kept), (result, _) -> heard(result));
    }
  }

  private void heard(RpcResult result) {
    if (result instanceof RpcResult.Reply(byte[] body)) {
      Mark.OR_NONE.decode(body).ifPresentOrElse(this::keep, this::call);
    } else {
      world.loop().schedule(PAUSE_WITHOUT_ANSWER, this::call);
    }
  }

  private void keep(Mark mark) {
    world
        .writer()
        .execute(
            () -> {
              if (!stopped) {
                files.keep(mark);
                world.loop().execute(() -> confirm(mark));
              }
            });
  }

  private void confirm(Mark mark) {
    kept = Optional.of(mark);
    call();
  }
}
