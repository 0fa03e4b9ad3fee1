package org.tallyway.ledgerapi;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.tallyway.protocol.amendment.ShardMap;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.rpc.LeaderCalls;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcResult;

/**
 * Tries the shards that are listed and not yet in use, so that none is used before it is reached.
 */
public final class ShardReach {
  private static final Duration PERIOD = Duration.ofMillis(500);

  private final Rpc rpc;
  private final Loop loop;
  private final IntSupplier inUse;
  private final Supplier<List<List<String>>> replicasByShard;
  private final Map<String, RpcPeer> peers = new HashMap<>();
  private final Set<String> leading = new HashSet<>();
  private volatile int reached;

  ShardReach(Rpc rpc, Loop loop, IntSupplier inUse, Supplier<List<List<String>>> replicasByShard) {
    this.rpc = rpc;
    this.loop = loop;
    this.inUse = inUse;
    this.replicasByShard = replicasByShard;
    loop.execute(() -> loop.every(PERIOD, this::review));
  }

  public static ShardReach start(Rpc rpc, Loop loop, Supplier<Trust> trust) {
    return new ShardReach(
        rpc,
        loop,
        () -> ShardMap.of(trust.get().genesis(), trust.get().charter().summary()).count(),
        () ->
            IntStream.range(0, trust.get().shards())
                .mapToObj(shard -> LedgerClient.replicas(trust.get(), shard))
                .toList());
  }

  /** How many of the first shards are in use, or answer with their leader and most replicas. */
  public int count() {
    return reached;
  }

  private void review() {
    List<List<String>> all = replicasByShard.get();
    int first = Math.min(inUse.getAsInt(), all.size());
    List<List<String>> unused = all.subList(first, all.size());
    List<String> wanted = unused.stream().flatMap(List::stream).toList();
    for (String name : List.copyOf(peers.keySet())) {
      if (!wanted.contains(name)) {
        requireNonNull(peers.remove(name)).close();
      }
    }
    wanted.forEach(this::ask);
    reached = first + (int) unused.stream().takeWhile(this::isReached).count();
  }

  private void ask(String name) {
    peers
        .computeIfAbsent(name, _ -> rpc.connect(name, loop))
        .call(
            LedgerMethods.LEADS,
            new byte[0],
            LeaderCalls.PATIENCE,
            result -> {
              if (result instanceof RpcResult.Reply) {
                leading.add(name);
              } else {
                leading.remove(name);
              }
            });
  }

  private boolean isReached(List<String> replicas) {
    long connected =
        replicas.stream().filter(name -> requireNonNull(peers.get(name)).connected()).count();
    return 2 * connected > replicas.size() && replicas.stream().anyMatch(leading::contains);
  }
}
