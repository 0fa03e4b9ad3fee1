package org.tallyway.log.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.tallyway.archive.serve.HistoryApi;
import org.tallyway.archive.store.Excerpt;
import org.tallyway.archive.tree.Tile;
import org.tallyway.archive.window.EntryRefill;
import org.tallyway.archive.window.LastResort;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.runtime.rpc.RpcResult;

/**
 * Takes all that each peer and watch has of a tile of entries, before the packing gives any of them
 * up. Used on the replica's loop.
 */
final class EntrySearch {
  private static final System.Logger LOG = System.getLogger(EntrySearch.class.getName());
  private static final RpcMethod TILE = RpcMethod.of("log.tile", Role.LOG);
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** The operator can remove a peer that stays silent, but not another party's watch. */
  private static final long WATCH_PATIENCE_NANOS = Duration.ofMinutes(10).toNanos();

  private final Lane lane;
  private final Helpers helpers;
  private boolean busy;
  private OptionalLong silentSinceNanos = OptionalLong.empty();

  EntrySearch(Lane lane, Helpers helpers) {
    this.lane = lane;
    this.helpers = helpers;
  }

  void start() {
    helpers.rpc().serve(TILE, helpers.loop(), this::lend);
    helpers.loop().every(PERIOD, this::review);
  }

  private void review() {
    if (!busy) {
      store()
          .ifPresent(
              store -> store.archive().lastResort().wanted().ifPresent(tile -> seek(store, tile)));
    }
  }

  private void seek(LaneStore store, long tile) {
    busy = true;
    boolean waitedEnough =
        silentSinceNanos.stream()
            .anyMatch(since -> helpers.loop().nanoTime() - since >= WATCH_PATIENCE_NANOS);
    var _ =
        allAnswer(helpers.peers().get(), peer -> borrow(store, tile, peer))
            .thenCompose(
                peers ->
                    new Round(store, tile, false)
                        .run()
                        .thenCompose(
                            watches ->
                                peers && (watches || waitedEnough)
                                    ? new Round(store, tile, true).run()
                                    : completedFuture(watches))
                        .thenAcceptAsync(
                            watches -> conclude(store, tile, peers, watches, waitedEnough),
                            helpers.loop()));
  }

  private void conclude(
      LaneStore store,
      long tile,
      boolean peersAnswered,
      boolean watchesAnswered,
      boolean waitedEnough) {
    busy = false;
    long now = helpers.loop().nanoTime();
    if (peersAnswered && watchesAnswered) {
      silentSinceNanos = OptionalLong.empty();
    } else if (silentSinceNanos.isEmpty()) {
      silentSinceNanos = OptionalLong.of(now);
      LOG.log(
          Level.WARNING, "No entry is given up while a peer or watch that may have it is silent");
    }
    if (peersAnswered && (watchesAnswered || waitedEnough)) {
      store.archive().lastResort().wasSought(tile, watchesAnswered);
      review();
    }
  }

  private <T> CompletableFuture<Boolean> allAnswer(
      List<T> sources, Function<T, CompletableFuture<Boolean>> ask) {
    CompletableFuture<Boolean> all = completedFuture(true);
    for (T source : sources) {
      all =
          all.thenComposeAsync(
              before -> ask.apply(source).thenApply(answered -> before && answered),
              helpers.loop());
    }
    return all;
  }

  private CompletableFuture<Boolean> borrow(LaneStore store, long tile, String name) {
    var answer = new CompletableFuture<RpcResult>();
    RpcPeer peer = helpers.rpc().connect(name, helpers.loop());
    Wire question = out -> out.number(tile);
    peer.call(TILE, question.toBytes(), TIMEOUT, answer::complete);
    return answer.thenCompose(
        result -> {
          peer.close();
          return result instanceof RpcResult.Reply(byte[] body)
              ? helpers.read(store, () -> mend(store, body)).thenApply(Optional::isPresent)
              : completedFuture(false);
        });
  }

  private static boolean mend(LaneStore store, byte[] reply) {
    Decoder.parse(reply, in -> in.list(LastResort.MOST_LENT, Excerpt::decode))
        .forEach(entry -> entry.mend(store.archive().history()));
    return true;
  }

  private void lend(RpcRequest request) {
    long tile = Decoder.parse(request.body(), Decoder::number);
    var _ =
        store()
            .map(store -> helpers.read(store, () -> store.archive().lastResort().lend(tile)))
            .orElseGet(() -> completedFuture(Optional.empty()))
            .thenAccept(read -> answer(request, read.flatMap(entries -> entries)));
  }

  private static void answer(RpcRequest request, Optional<List<Excerpt>> entries) {
    if (entries.isEmpty()) {
      request.decline("this replica cannot read that window now");
    } else {
      Wire reply = out -> out.list(entries.get());
      request.reply(reply.toBytes());
    }
  }

  private Optional<LaneStore> store() {
    return lane.machine().map(LaneMachine::store);
  }

  /** Asks each watch for one tile. Every step completes with whether it was answered. */
  private final class Round {
    private final LaneStore store;
    private final long tile;
    private final boolean lastChance;

    /** See {@link EntryRefill#takeProven} for {@code lastChance}. */
    Round(LaneStore store, long tile, boolean lastChance) {
      this.store = store;
      this.tile = tile;
      this.lastChance = lastChance;
    }

    CompletableFuture<Boolean> run() {
      return allAnswer(
          helpers.watches().get(),
          watch -> ifGiven(watch.records(lane.number(), tile), all -> takeFrom(tile, all, watch)));
    }

    private CompletableFuture<Boolean> takeFrom(long from, List<Bytes> records, HistoryApi watch) {
      return ifGiven(
          helpers.read(store, () -> store.archive().refill().nextOffered(tile, from, records)),
          next -> {
            if (next.isEmpty()) {
              return completedFuture(true);
            }
            long slot = next.get();
            return take(slot, records.subList((int) (slot - tile), records.size()), watch)
                .thenCompose(
                    answered ->
                        takeFrom(slot + 1, records, watch).thenApply(rest -> answered && rest));
          });
    }

    /** The watch must prove them, since the lane's own tile may be lost too. */
    private CompletableFuture<Boolean> take(long slot, List<Bytes> records, HistoryApi watch) {
      int count = Math.min(EntryRefill.wholeIn(slot, records), Tile.WIDTH);
      EntryRefill refill = store.archive().refill();
      return ifGiven(
          helpers
              .read(store, () -> store.archive().record(Windows.windowOf(slot)))
              .thenCompose(
                  read ->
                      read.flatMap(window -> window)
                          .map(window -> watch.entries(window, Windows.indexOf(slot), count))
                          .orElse(completedFuture(Optional.empty())))
              .thenApply(proven -> proven.filter(all -> all.size() == count)),
          proven ->
              helpers
                  .read(store, () -> refill.takeProven(slot, records, proven, lastChance))
                  .thenApply(Optional::isPresent));
    }

    private static <T> CompletableFuture<Boolean> ifGiven(
        CompletableFuture<Optional<T>> answer, Function<T, CompletableFuture<Boolean>> next) {
      return answer.thenCompose(given -> given.map(next).orElse(completedFuture(false)));
    }
  }
}
