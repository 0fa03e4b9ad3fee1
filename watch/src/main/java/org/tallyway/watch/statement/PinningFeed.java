package org.tallyway.watch.statement;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.tallyway.ledgerapi.LedgerMethods;
import org.tallyway.protocol.statement.Pinning;
import org.tallyway.protocol.statement.WatchWord;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcResult;

/** Keeps this watch's {@link Pinning} fresh, by asking the ledger's replicas in turn. */
public final class PinningFeed {
  private static final Duration PERIOD = Duration.ofSeconds(15);
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  /** A replica pins nobody until it has heard from the others, so the first tries come soon. */
  private static final Duration PAUSE_FOR_EACH_FAILURE = Duration.ofMillis(25);

  private static final int LONGEST_PAUSES = 80;

  private final Loop loop;
  private final Rpc rpc;
  private final Supplier<List<String>> replicas;
  private final LongSupplier boardUtcMs;
  private volatile Optional<WatchWord<Pinning>> newest = Optional.empty();
  private int failures;

  public PinningFeed(Loop loop, Rpc rpc, Supplier<List<String>> replicas, LongSupplier boardUtcMs) {
    this.loop = loop;
    this.rpc = rpc;
    this.replicas = replicas;
    this.boardUtcMs = boardUtcMs;
    loop.execute(this::ask);
  }

  /** Any thread may ask. */
  public Optional<WatchWord<Pinning>> newest() {
    return newest;
  }

  private void ask() {
    List<String> names = replicas.get();
    RpcPeer peer = rpc.connect(names.get(failures % names.size()), loop);
    peer.call(
        LedgerMethods.PINNING,
        new byte[0],
        PATIENCE,
        result -> {
          peer.close();
          if (result instanceof RpcResult.Reply(byte[] word)
              && take(Decoder.parse(word, Pinning::decodeSigned))) {
            loop.schedule(PERIOD, this::ask);
          } else {
            int pauses = Math.min(++failures, LONGEST_PAUSES);
            loop.schedule(PAUSE_FOR_EACH_FAILURE.multipliedBy(pauses), this::ask);
          }
        });
  }

  /** Returns whether it will last until the next turn. One from a slow clock may not. */
  private boolean take(WatchWord<Pinning> word) {
    long untilUtcMs = word.message().untilUtcMs();
    if (newest.filter(held -> held.message().untilUtcMs() > untilUtcMs).isEmpty()) {
      newest = Optional.of(word);
    }
    return untilUtcMs > boardUtcMs.getAsLong() + 2 * PERIOD.toMillis();
  }
}
