package org.tallyway.log.dispatch;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A value for each of some slots. Neighbours share a page, so a value costs no object and no cache
 * miss of its own. One thread changes it, and any may read it.
 */
final class SlotTable<T> {
  private static final int PAGE_SLOTS = 64;

  private static final class Page<T> {
    final AtomicReferenceArray<@Nullable T> values = new AtomicReferenceArray<>(PAGE_SLOTS);
    int size;
  }

  private final Map<Long, Page<T>> pages = new ConcurrentHashMap<>();
  private final AtomicInteger size = new AtomicInteger();

  @Nullable T get(long slot) {
    Page<T> page = pages.get(Math.floorDiv(slot, PAGE_SLOTS));
    return page == null ? null : page.values.get(Math.floorMod(slot, PAGE_SLOTS));
  }

  void put(long slot, T value) {
    Page<T> page = pages.computeIfAbsent(Math.floorDiv(slot, PAGE_SLOTS), _ -> new Page<>());
    if (page.values.getAndSet(Math.floorMod(slot, PAGE_SLOTS), value) == null) {
      page.size++;
      size.incrementAndGet();
    }
  }

  void remove(long slot) {
    Long number = Math.floorDiv(slot, PAGE_SLOTS);
    Page<T> page = pages.get(number);
    if (page != null && page.values.getAndSet(Math.floorMod(slot, PAGE_SLOTS), null) != null) {
      size.decrementAndGet();
      if (--page.size == 0) {
        pages.remove(number);
      }
    }
  }

  int size() {
    return size.get();
  }

  /** In no order. */
  Stream<T> values() {
    return pages.values().stream()
        .flatMap(page -> IntStream.range(0, PAGE_SLOTS).mapToObj(page.values::get))
        .filter(Objects::nonNull);
  }
}
