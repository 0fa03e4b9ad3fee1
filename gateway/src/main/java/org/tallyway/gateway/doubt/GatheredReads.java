package org.tallyway.gateway.doubt;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.tallyway.client.log.LockedKeys;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.Loop;

/**
 * Reads many decisions from the log, with one read for those that are wanted at about one time and
 * lie close together. Used on one loop.
 */
public final class GatheredReads {
  /** The log serves live payments too. */
  static final int READS_A_SECOND = 100;

  private static final Duration GATHERING = Duration.ofMillis(50);
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

  private final Loop loop;
  private final Function<List<SlotId>, CompletableFuture<Map<SlotId, Decision>>> log;

  /** By the first slot of their page, which never spans two windows. */
  private final Map<SlotId, NavigableMap<SlotId, CompletableFuture<Optional<Decision>>>> wanted =
      new TreeMap<>();

  private long readingSinceNanos;
  private int reads;

  /**
   * @param log gives those of one page's slots, which come in order, that it can read now
   */
  public GatheredReads(
      Loop loop, Function<List<SlotId>, CompletableFuture<Map<SlotId, Decision>>> log) {
    this.loop = loop;
    this.log = log;
  }

  /** Empty while it is not sealed, cannot be read, or must wait for its turn. */
  public CompletableFuture<Optional<Decision>> of(SlotId slot) {
    if (wanted.isEmpty()) {
      loop.schedule(GATHERING, this::readWanted);
    }
    var page = new SlotId(slot.lane(), slot.slot() - slot.slot() % LockedKeys.IN_PAGE);
    return wanted
        .computeIfAbsent(page, _ -> new TreeMap<>())
        .computeIfAbsent(slot, _ -> new CompletableFuture<>());
  }

  private void readWanted() {
    var pages = List.copyOf(wanted.values());
    wanted.clear();
    for (var page : pages) {
      CompletableFuture<Map<SlotId, Decision>> reading =
          mayRead()
              ? log.apply(List.copyOf(page.keySet()))
              : CompletableFuture.completedFuture(Map.of());
      var _ =
          reading
              .exceptionally(_ -> Map.of())
              .thenAccept(
                  read ->
                      page.forEach(
                          (slot, its) -> its.complete(Optional.ofNullable(read.get(slot)))));
    }
  }

  private boolean mayRead() {
    if (reads == 0 || loop.nanoTime() - readingSinceNanos >= SECOND_NANOS) {
      readingSinceNanos = loop.nanoTime();
      reads = 0;
    }
    return reads++ < READS_A_SECOND;
  }
}
