package org.tallyway.watch.audit;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.tallyway.archive.Archive;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.watch.mirror.LostSlots;

/**
 * Takes a mirror past entries that nobody has. Without them it can rebuild no later counts root. So
 * it first reads on to the newest seal, and learns which ordinals were lost. It then goes back and
 * reads the same windows again, with those counted. The mirror is not saved until both are done, so
 * going back is only opening it again. A {@link LossNote} takes the learning through a restart.
 */
final class Loss {
  /** Where one tag's run of lost ordinals begins. */
  private record Start(Hash tag, long after) {}

  final LostSlots slots = new LostSlots();
  private final Map<Start, Long> lastOrdinals = new LinkedHashMap<>();
  private final Set<Hash> tags = new HashSet<>();
  private long ordinals;
  private int learntSlots;
  private long learntAtWindow;
  private Optional<SearchStep> search = Optional.empty();

  /** The note from before a restart, until the mirror has come to its last window again. */
  private Optional<LossNote> recalled = Optional.empty();

  /** Tells whether there is anything new to note. */
  private record Extent(int slots, long ordinals, Optional<SearchStep> search) {}

  private Optional<Extent> noted = Optional.empty();

  /** Takes up a loss that a restart cut short. Its entries are waited for anew. */
  void recall(Archive archive) {
    if (!isUnderWay()) {
      recalled =
          LossNote.readFrom(archive.notes())
              .filter(note -> note.lastWindow() >= archive.openWindow());
      search = recalled.flatMap(LossNote::search);
    }
  }

  /** Writes a note if anything has been learnt since the last, and says whether it did. */
  boolean note(Archive archive) {
    var extent = Optional.of(new Extent(slots.size(), ordinals, search));
    if (!isUnderWay() || recalled.isPresent() || extent.equals(noted)) {
      return false;
    }
    noted = extent;
    new LossNote(
            slots.runs(),
            lastOrdinals.entrySet().stream()
                .map(each -> new Gap(each.getKey().tag(), each.getKey().after(), each.getValue()))
                .toList(),
            search)
        .writeTo(archive.notes());
    return true;
  }

  /** Where the search for a lost ordinal had got to. */
  Optional<SearchStep> search() {
    return search.filter(_ -> isUnderWay());
  }

  void searchFrom(Optional<SearchStep> step) {
    search = step.filter(_ -> isUnderWay());
  }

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
    var gap = new Start(tag, after);
    long more = Math.max(0, last - lastOrdinals.getOrDefault(gap, after));
    if (last <= after || !isLearningAt(window) || more > unexplained()) {
      return false;
    }
    ordinals += more;
    tags.add(tag);
    lastOrdinals.merge(gap, last, Math::max);
    return true;
  }

  /** Whether some ordinal of this tag is taken for lost. */
  boolean concerns(Hash tag) {
    return tags.contains(tag);
  }

  /** Counts the lost ordinals that are known. Call it just before each window is closed. */
  void countIn(Archive archive) {
    recalled
        .filter(note -> note.lastWindow() <= archive.openWindow())
        .ifPresent(note -> relearn(note, archive.openWindow()));
    if (isLearningAt(archive.openWindow()) || slots.anyIn(archive.openWindow())) {
      lastOrdinals.forEach((gap, last) -> archive.countLost(gap.tag(), gap.after(), last));
    }
  }

  /** If an entry has turned up, nobody knows which of the ordinals was its. */
  private void relearn(LossNote note, long window) {
    recalled = Optional.empty();
    if (note.slots().stream().allMatch(slots::holds)) {
      for (Gap each : note.ordinals()) {
        var _ = explains(window, each.tag(), each.after(), each.last());
      }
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
    tags.clear();
    ordinals = 0;
    learntSlots = 0;
    search = Optional.empty();
    noted = Optional.empty();
    return false;
  }
}
