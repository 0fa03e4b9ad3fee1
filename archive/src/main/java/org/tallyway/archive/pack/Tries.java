package org.tallyway.archive.pack;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** What one {@link ColdRead} keeps from each try to the next. One thread at a time uses it. */
final class Tries {
  /** So many receipts pin a quarter of what all may, and fill the queue of requests. */
  private static final int RECEIPTS_AT_ONCE = 128;

  private record Listing(Class<?> read, List<?> items) {}

  private final ColdRead kind;
  private final List<BlockFetcher.Fetch> fetches = new ArrayList<>();
  private final Map<Listing, List<?>> begun = new HashMap<>();
  private int made = 1;

  Tries(ColdRead kind) {
    this.kind = kind;
  }

  boolean takeAnother() {
    return made++ < kind.maxTries;
  }

  CompletableFuture<Boolean> fetch(NotFetched missing, Executor readers) {
    fetches.add(missing.fetcher.new Fetch(kind, readers));
    return fetches.getLast().all(missing.wants);
  }

  void release() {
    fetches.forEach(BlockFetcher.Fetch::release);
    fetches.clear();
  }

  boolean isTooLongForOneTry(List<?> items) {
    return kind == ColdRead.RECEIPTS && items.size() > RECEIPTS_AT_ONCE;
  }

  /**
   * Goes on from the part at which the last try ended. Each finished part frees what was fetched
   * for it, so a list of any length needs the memory and the tries of one part.
   */
  @SuppressWarnings("unchecked") // One function always gives one type.
  <T, R> List<R> inParts(List<T> items, Function<T, R> read) {
    var listing = new Listing(read.getClass(), items);
    List<R> results =
        new ArrayList<>(
            begun.isEmpty() ? List.of() : (List<R>) begun.getOrDefault(listing, List.of()));
    while (results.size() < items.size()) {
      int end = Math.min(items.size(), results.size() + RECEIPTS_AT_ONCE);
      try {
        results.addAll(NotFetched.together(items.subList(results.size(), end), read));
      } catch (NotFetched | BeingFetched missing) {
        begun.put(listing, results);
        throw missing;
      }
      if (made > 1) {
        begun.put(listing, results);
        release();
        made = 2;
      }
    }
    return results;
  }
}
