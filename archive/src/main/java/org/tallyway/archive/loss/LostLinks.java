package org.tallyway.archive.loss;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.tallyway.archive.pack.StoredEntry;
import org.tallyway.protocol.crypto.Hash;

/**
 * The link that an entry stores when its account's entry before it is written off. That is part of
 * its bytes, so it depends on the record alone, and not on what one replica has found out since the
 * survey. Any thread may use it.
 */
public final class LostLinks {
  /** Stands for a link that no replica knew at the write-off. */
  public static final long STAND_IN = StoredEntry.linkTo(1);

  private record Place(Hash tag, long ordinal) {}

  private final Map<Place, Long> newest = new HashMap<>();
  private final LostRuns runs = new LostRuns(List.of());

  /** By each run's first slot, the slot from which on it is in force. */
  private final Map<Long, Long> inForceFrom = new HashMap<>();

  /** Lets a lane that has lost nothing take no lock. */
  private volatile boolean any;

  /** Takes the lines of whole commands, which may have come before. */
  public synchronized void add(List<Loss> lines) {
    var pending = new ArrayList<Loss.Slots>();
    for (Loss line : lines) {
      if (line instanceof Loss.Newest(Hash tag, long ordinal, long link)) {
        newest.put(new Place(tag, ordinal), link);
      } else if (line instanceof Loss.Slots run) {
        pending.add(run);
      } else if (line instanceof Loss.Applied(long nextSlot)) {
        pending.forEach(runs::add);
        pending.forEach(run -> inForceFrom.merge(run.first(), nextSlot, Math::min));
        pending.clear();
        any = true;
      }
    }
  }

  public synchronized Optional<Long> recorded(Hash tag, long ordinal) {
    return Optional.ofNullable(newest.get(new Place(tag, ordinal)));
  }

  /** What the entry in a slot stores for this replica's link to its account's entry before. */
  public long storedIn(long slot, Hash tag, long ordinal, long link) {
    return any && isWrittenOff(link, slot) ? recorded(tag, ordinal).orElse(STAND_IN) : link;
  }

  /** Whether every write-off was applied before this slot was filled. */
  public synchronized boolean areInForceAt(long slot) {
    return inForceFrom.values().stream().allMatch(from -> from <= slot);
  }

  private synchronized boolean isWrittenOff(long link, long asOfSlot) {
    return runs.around(link).map(run -> inForceFrom.get(run.first())).orElse(Long.MAX_VALUE)
        <= asOfSlot;
  }
}
