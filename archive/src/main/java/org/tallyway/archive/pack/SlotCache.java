package org.tallyway.archive.pack;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * The packed slots that were read lately. A request pins those that were fetched for it, so that it
 * finds them when it runs again, however busy the node is. Any thread may use it.
 */
final class SlotCache {
  /** About 10 MB. A statement's later pages, its census and its outcomes read the same slots. */
  private static final int UNPINNED = 8192;

  private final Map<Long, PackedSlot> bySlot = new HashMap<>();
  private final TreeMap<Long, PackedSlot> byPosition = new TreeMap<>();
  private final Map<Long, Integer> pins = new HashMap<>();
  private final LinkedHashSet<Long> unpinned = new LinkedHashSet<>();

  /** Empty unless it has every slot from {@code from} up to but not {@code to}. */
  synchronized Optional<List<PackedSlot>> slots(long from, long to) {
    List<PackedSlot> held =
        LongStream.range(from, to).mapToObj(bySlot::get).takeWhile(Objects::nonNull).toList();
    return held.size() == to - from ? Optional.of(held) : Optional.empty();
  }

  /** The slot whose entry includes a position. */
  synchronized Optional<PackedSlot> around(long position) {
    return Optional.ofNullable(byPosition.floorEntry(position))
        .filter(
            held ->
                position < held.getKey() + held.getValue().entry().orElseThrow().stored().span())
        .map(Map.Entry::getValue);
  }

  synchronized void add(PackedSlot slot) {
    pin(slot);
    unpin(slot);
  }

  synchronized void pin(PackedSlot slot) {
    bySlot.put(slot.slot(), slot);
    slot.entry().ifPresent(entry -> byPosition.put(entry.position(), slot));
    pins.merge(slot.slot(), 1, Integer::sum);
    unpinned.remove(slot.slot());
  }

  synchronized void unpin(PackedSlot slot) {
    if (pins.remove(slot.slot(), 1)) {
      unpinned.add(slot.slot());
    } else {
      pins.merge(slot.slot(), -1, Integer::sum);
    }
    if (unpinned.size() > UNPINNED) {
      forget(unpinned.getFirst());
    }
  }

  /** Those may have a proof by now. */
  synchronized void forgetUnproven() {
    for (long slot : List.copyOf(unpinned)) {
      if (!Objects.requireNonNull(bySlot.get(slot)).hasProof()) {
        forget(slot);
      }
    }
  }

  private void forget(long slot) {
    unpinned.remove(slot);
    PackedSlot gone = Objects.requireNonNull(bySlot.remove(slot));
    gone.entry().ifPresent(entry -> byPosition.remove(entry.position()));
  }

  synchronized int pinned() {
    return pins.size();
  }
}
