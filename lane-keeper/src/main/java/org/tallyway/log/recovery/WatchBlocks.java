package org.tallyway.log.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.tallyway.archive.pack.BlockSpan;
import org.tallyway.archive.pack.ObjectRepair;
import org.tallyway.archive.serve.HistoryApi;
import org.tallyway.archive.window.BlockRefill;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;

/** Asks the watches for the entries of one object's bad blocks. For one block at a time. */
final class WatchBlocks implements ObjectRepair.Refill {
  /** A watch gives many blocks' records at once. */
  private record Records(long firstSlot, List<Bytes> all) {
    Optional<List<Bytes>> of(BlockSpan block) {
      long from = block.firstSlot() - firstSlot;
      return from >= 0 && from + block.slots() <= all.size()
          ? Optional.of(all.subList((int) from, (int) from + block.slots()))
          : Optional.empty();
    }
  }

  private final LaneStore store;
  private final Helpers helpers;
  private final List<HistoryApi> watches;
  private final Map<HistoryApi, Records> pages = new ConcurrentHashMap<>();

  /** Each is waited for once, and not for each of thousands of blocks. */
  private final Set<HistoryApi> silent = ConcurrentHashMap.newKeySet();

  private volatile boolean unsure;

  WatchBlocks(LaneStore store, Helpers helpers) {
    this.store = store;
    this.helpers = helpers;
    watches = helpers.watches().get();
  }

  @Override
  public boolean isUnsure() {
    return unsure;
  }

  @Override
  public CompletableFuture<Optional<Bytes>> of(BlockSpan block) {
    CompletableFuture<Optional<Bytes>> found = completedFuture(Optional.empty());
    for (HistoryApi watch : watches) {
      found =
          found.thenCompose(
              earlier -> earlier.isPresent() ? completedFuture(earlier) : from(watch, block));
    }
    return found;
  }

  private CompletableFuture<Optional<Bytes>> from(HistoryApi watch, BlockSpan block) {
    return records(watch, block)
        .thenComposeAsync(
            records -> {
              if (records.filter(given -> !BlockRefill.hasAll(block, given)).isPresent()) {
                return completedFuture(Optional.empty());
              }
              return records
                  .map(all -> rebuild(watch, block, all))
                  .orElse(completedFuture(Optional.empty()))
                  .thenApply(this::noteUnlessGiven);
            },
            helpers.disk());
  }

  private Optional<Bytes> noteUnlessGiven(Optional<Bytes> block) {
    if (block.isEmpty()) {
      unsure = true;
    }
    return block;
  }

  /** Empty if the watch does not answer. */
  private CompletableFuture<Optional<List<Bytes>>> records(HistoryApi watch, BlockSpan block) {
    Optional<List<Bytes>> held =
        Optional.ofNullable(pages.get(watch)).flatMap(its -> its.of(block));
    if (held.isPresent() || silent.contains(watch)) {
      return completedFuture(held);
    }
    return watch
        .records(store.archive().lane(), block.firstSlot())
        .thenApply(
            given -> {
              given.ifPresentOrElse(
                  all -> pages.put(watch, new Records(block.firstSlot(), all)),
                  () -> silent.add(watch));
              return given;
            });
  }

  private CompletableFuture<Optional<Bytes>> rebuild(
      HistoryApi watch, BlockSpan block, List<Bytes> records) {
    return read(() -> store.archive().record(block.window()))
        .thenCompose(
            window ->
                window
                    .map(its -> watch.path(its, Windows.indexOf(block.firstSlot())))
                    .orElse(completedFuture(Optional.empty())))
        .thenCompose(
            path -> read(() -> path.flatMap(its -> store.archive().rebuild(block, records, its))));
  }

  private <T> CompletableFuture<Optional<T>> read(Supplier<Optional<T>> reader) {
    return helpers.read(store, reader).thenApply(read -> read.flatMap(found -> found));
  }
}
