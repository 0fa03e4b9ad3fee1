package org.tallyway.archive.pack;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.archive.pack.NotFetched.Want;
import org.tallyway.objects.StoredObjects;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.ObjectRead;

/** Brings slots from stores and peers into the cache. Any thread may use it. */
final class BlockFetcher {
  /** Anchors are far closer together. A longer chain takes further tries, which are bounded. */
  private static final int MAX_LINKS = 64;

  private static final Duration PAUSE = Duration.ofMillis(250);

  final StoredObjects objects;
  private final PackedWindows.Home home;
  private final SlotCache cache;
  private final BlockCache opened;
  private final LongFunction<PackedSlot> slotAround;
  private final Consumer<BlockPlace> onFailure;
  private final Map<ColdRead, FetchQueue> queues = new ConcurrentHashMap<>();

  BlockFetcher(
      PackedWindows.Home home,
      SlotCache cache,
      BlockCache opened,
      LongFunction<PackedSlot> slotAround,
      Consumer<BlockPlace> onFailure) {
    this.onFailure = onFailure;
    this.home = home;
    this.cache = cache;
    this.opened = opened;
    this.slotAround = slotAround;
    objects = home.objects();
  }

  CompletableFuture<Boolean> pause() {
    var over = new CompletableFuture<Boolean>();
    objects.loop().schedule(PAUSE, () -> over.complete(true));
    return over;
  }

  /** What one try of a read lacked. Its futures say whether all of that came, and never fail. */
  final class Fetch {
    private final ColdRead kind;
    private final Executor readers;
    private final Queue<PackedSlot> pinned = new ConcurrentLinkedQueue<>();
    private volatile boolean failed;

    Fetch(ColdRead kind, Executor readers) {
      this.kind = kind;
      this.readers = readers;
    }

    CompletableFuture<Boolean> all(List<Want> wants) {
      failed = wants.isEmpty();
      var byBlock = new LinkedHashMap<BlockPlace, List<Want>>();
      wants.forEach(
          want -> byBlock.computeIfAbsent(want.place(), _ -> new ArrayList<>()).add(want));
      return whenAll(byBlock.values().stream().map(same -> block(same, MAX_LINKS)));
    }

    void release() {
      pinned.forEach(cache::unpin);
    }

    private CompletableFuture<Boolean> block(List<Want> wants, int linksLeft) {
      FetchQueue queue = queues.computeIfAbsent(kind, _ -> new FetchQueue(kind.maxWaitingBlocks));
      return queue
          .enter()
          .thenComposeAsync(
              entered -> entered ? read(wants).whenComplete((_, _) -> queue.leave()) : none(),
              readers)
          .thenComposeAsync(parts -> take(wants, parts, linksLeft), readers);
    }

    private CompletableFuture<List<List<PackedSlot>>> read(List<Want> wants) {
      if (failed || cache.pinned() >= kind.maxPinnedSlots) {
        return none();
      }
      BlockPlace place = wants.getFirst().place();
      Function<byte[], List<List<PackedSlot>>> check =
          bytes -> {
            Block block = opened.open(place, bytes);
            return wants.stream().map(want -> want.part().apply(block)).toList();
          };
      return objects
          .read(place.object(), place.row().offset(), place.row().length(), check)
          .thenApply(
              read -> {
                if (read instanceof ObjectRead.Found<List<List<PackedSlot>>>(var parts)) {
                  return parts;
                }
                home.whileOpen().execute(() -> onFailure.accept(place));
                return List.of();
              });
    }

    private CompletableFuture<Boolean> take(
        List<Want> wants, List<List<PackedSlot>> parts, int linksLeft) {
      if (parts.isEmpty()) {
        failed = true;
      }
      parts.forEach(part -> part.forEach(this::pin));
      return whenAll(
          IntStream.range(0, parts.size())
              .mapToObj(
                  i -> follow(parts.get(i).getFirst(), wants.get(i).wantsPrevious(), linksLeft)));
    }

    /** Each chain goes on by itself, so that a slow request delays no other. */
    private CompletableFuture<Boolean> follow(
        PackedSlot from, Predicate<StoredEntry> wantsPrevious, int linksLeft) {
      long link =
          from.entry()
              .map(PlacedEntry::stored)
              .filter(stored -> stored.previous() != 0)
              .filter(wantsPrevious)
              .map(StoredEntry::previous)
              .orElse(0L);
      if (link == 0 || linksLeft == 0) {
        return completedFuture(true);
      }
      var found = new ArrayList<PackedSlot>(1);
      try {
        home.whileOpen().execute(() -> found.add(slotAround.apply(StoredEntry.positionOf(link))));
      } catch (NotFetched missing) {
        Want want = missing.wants.getFirst();
        return block(List.of(new Want(want.place(), want.part(), wantsPrevious)), linksLeft - 1);
      } catch (DamagedException metAgainByTheRead) {
        return completedFuture(true);
      }
      found.forEach(this::pin);
      return whenAll(found.stream().map(slot -> follow(slot, wantsPrevious, linksLeft - 1)));
    }

    private void pin(PackedSlot slot) {
      cache.pin(slot);
      pinned.add(slot);
    }

    private CompletableFuture<Boolean> whenAll(Stream<CompletableFuture<Boolean>> parts) {
      return CompletableFuture.allOf(parts.toArray(CompletableFuture[]::new))
          .thenApply(_ -> !failed);
    }

    private static CompletableFuture<List<List<PackedSlot>>> none() {
      return completedFuture(List.of());
    }
  }
}
