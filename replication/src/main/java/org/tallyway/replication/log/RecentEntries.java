package org.tallyway.replication.log;

import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tallyway.replication.model.Entry;

/** The newest entries, up to the end of the log, on the heap. */
final class RecentEntries {
  private final NavigableMap<Long, Entry> entries = new TreeMap<>();
  private long bytes;

  void add(Entry entry) {
    entries.put(entry.index(), entry);
    bytes += entry.bytes();
  }

  @Nullable Entry get(long index) {
    return entries.get(index);
  }

  long firstIndex(long ifEmpty) {
    return entries.isEmpty() ? ifEmpty : entries.firstKey();
  }

  Collection<Entry> after(long index) {
    return entries.tailMap(index, false).values();
  }

  void cutAfter(long index) {
    while (!entries.isEmpty() && entries.lastKey() > index) {
      bytes -= entries.pollLastEntry().getValue().bytes();
    }
  }

  /** Drops the oldest entries, none after {@code index}, until at most {@code keepBytes} remain. */
  void shrink(long index, long keepBytes) {
    while (bytes > keepBytes && entries.firstKey() <= index) {
      bytes -= entries.pollFirstEntry().getValue().bytes();
    }
  }
}
