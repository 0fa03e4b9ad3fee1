package org.tallyway.watch.audit;

import java.util.LinkedHashMap;
import java.util.Map;
import org.tallyway.archive.Archive;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.watch.mirror.LostSlots;

/**
 * Takes a mirror past entries that nobody has. Without them it can rebuild no later counts root. So
 * it first reads on to the newest seal, and learns which ordinals were lost. It then goes back and
 * reads the same windows again, with those counted. Nothing is saved until both are done, so going
 * back is only opening the mirror again.
 */
final class Loss {
  /** Where one tag's run of lost ordinals begins. */
  private record Gap(Hash tag, long after) {}

  final LostSlots slots = new LostSlots();
  private final Map<Gap, Long> lastOrdinals = new LinkedHashMap<>();
  private long ordinals;
  private int learntSlots;
  private long learntAtWindow;

  boolean isUnderWay() {
    return slots.size() > 0;
  }

  /** How many lost slots have no known ordinal. */
  long unexplained() {
    return slots.size() - ordinals;
  }

  /** Whether this is the first reading of a window from the loss on. */
  boolean isLearningAt(long window) {
    return slots.anyUpTo(window) && learntSlots < slots.size();
  }

  /**
   * Takes a tag's ordinals above {@code after} and up to {@code last} for lost, unless that makes
   * more lost ordinals than lost slots.
   */
  boolean explains(long window, Hash tag, long after, long last) {
    var gap = new Gap(tag, after);
    long more = Math.max(0, last - lastOrdinals.getOrDefault(gap, after));
    if (last <= after || !isLearningAt(window) || more > unexplained()) {
      return false;
    }
    ordinals += more;
    lastOrdinals.merge(gap, last, Math::max);
    return true;
  }

  /** Counts the lost ordinals that are known. Call it just before each window is closed. */
  void countIn(Archive archive) {
    if (isLearningAt(archive.openWindow()) || slots.anyIn(archive.openWindow())) {
      lastOrdinals.forEach((gap, last) -> archive.countLost(gap.tag(), gap.after(), last));
    }
  }

  /** Ends the first reading, at a window whose counts root is the board's again. */
  void learnt(long window) {
    learntSlots = slots.size();
    learntAtWindow = window;
  }

  /** Notes a window of the second reading, and says whether that goes on. */
  boolean isStillRereadAfter(long window) {
    if (window < learntAtWindow) {
      return true;
    }
    slots.forget();
    lastOrdinals.clear();
    ordinals = 0;
    learntSlots = 0;
    return false;
  }
}
