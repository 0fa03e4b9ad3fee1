package org.tallyway.log.dispatch;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.tallyway.client.gateway.OwnWait;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;

/**
 * The payouts of one queue that wait for reasons of their own, and so stand in lines apart. No
 * promise rests on it: one that it forgets is back in the queue. Any thread may use it.
 */
final class WaitingRows {
  private static final int SLOTS_IN_BLOCK = 1024;

  /** Those whose waits are likely to end together. */
  record Line(OwnWait why, Kind kind, String currency) {
    Line(OwnWait why, Decision decision) {
      this(why, decision.kind(), decision.currency());
    }
  }

  private final Map<Line, NavigableMap<Long, BitSet>> lines = new LinkedHashMap<>();

  synchronized void put(long slot, Line line) {
    lineOf(slot).ifPresent(former -> retain(former, slot, slot + 1, _ -> false));
    blocksOf(line).computeIfAbsent(slot / SLOTS_IN_BLOCK, _ -> new BitSet()).set(offsetOf(slot));
  }

  synchronized Optional<Line> lineOf(long slot) {
    for (var line : lines.entrySet()) {
      BitSet block = line.getValue().get(slot / SLOTS_IN_BLOCK);
      if (block != null && block.get(offsetOf(slot))) {
        return Optional.of(line.getKey());
      }
    }
    return Optional.empty();
  }

  /** A line's first slot from this one on. */
  synchronized OptionalLong next(Line line, long from) {
    for (var block : blocksOf(line).tailMap(from / SLOTS_IN_BLOCK).entrySet()) {
      long first = block.getKey() * SLOTS_IN_BLOCK;
      int offset = block.getValue().nextSetBit((int) Math.max(0, from - first));
      if (offset >= 0) {
        return OptionalLong.of(first + offset);
      }
    }
    return OptionalLong.empty();
  }

  /** Forgets those of a line that are not wanted, from one slot up to but not another. */
  synchronized void retain(Line line, long from, long end, LongPredicate wanted) {
    var blocks = blocksOf(line).subMap(from / SLOTS_IN_BLOCK, true, end / SLOTS_IN_BLOCK, true);
    blocks.forEach(
        (number, block) -> {
          for (int at = block.nextSetBit(0); at >= 0; at = block.nextSetBit(at + 1)) {
            long slot = number * SLOTS_IN_BLOCK + at;
            block.set(at, slot < from || slot >= end || wanted.test(slot));
          }
        });
    blocks.values().removeIf(BitSet::isEmpty);
  }

  private NavigableMap<Long, BitSet> blocksOf(Line line) {
    return lines.computeIfAbsent(line, _ -> new TreeMap<>());
  }

  private static int offsetOf(long slot) {
    return (int) (slot % SLOTS_IN_BLOCK);
  }
}
