package org.tallyway.replication.log;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.tallyway.replication.model.Entry;
import org.tallyway.replication.model.Position;
import org.tallyway.replication.model.Run;
import org.tallyway.replication.wal.Frame;

/** Good frames that damage has cut off from the log, until the holes before them are filled. */
final class Strays {
  private static final int RUN_ENTRIES = 512;
  private static final int RUN_BYTES = 1 << 20;

  /** By the index before their first entry. Of two there, the one written later. */
  private final NavigableMap<Long, Frame> frames = new TreeMap<>();

  void add(Frame frame) {
    if (!frame.entries().isEmpty()) {
      frame.previous().ifPresent(previous -> frames.put(previous.index(), frame));
    }
  }

  void clear() {
    frames.clear();
  }

  /** Some entries that follow a position, if any do. */
  Optional<Run> after(Position from) {
    List<Entry> found = new ArrayList<>();
    Position end = from;
    long commit = 0;
    int bytes = 0;
    while (found.size() < RUN_ENTRIES && bytes < RUN_BYTES) {
      Map.Entry<Long, Frame> next = frames.floorEntry(end.index());
      List<Entry> more = next == null ? List.of() : entriesAfter(end, next.getValue());
      if (next == null || more.isEmpty()) {
        break;
      }
      found.addAll(more);
      bytes += Entry.totalBytes(more);
      commit = Math.max(commit, next.getValue().commit());
      for (Entry entry : more) {
        end = end.then(entry);
      }
    }
    return found.isEmpty() ? Optional.empty() : Optional.of(new Run(from, found, commit));
  }

  private static List<Entry> entriesAfter(Position end, Frame frame) {
    List<Entry> entries = frame.entries();
    Position at = frame.previous().orElseThrow();
    for (int i = 0; i < entries.size(); i++) {
      if (at.equals(end)) {
        return entries.subList(i, entries.size());
      }
      at = at.then(entries.get(i));
    }
    return List.of();
  }
}
