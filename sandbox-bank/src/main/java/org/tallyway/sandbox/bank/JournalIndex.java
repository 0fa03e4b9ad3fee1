package org.tallyway.sandbox.bank;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.AppendFile;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * Finds attempts and executions in the journal, in bounded memory. It can be rebuilt from the
 * journal, so it is never synced.
 *
 * <p>References that differ only in their last three characters arrive together, so they share one
 * value in the store: a write for each thousand transfers instead of one for each.
 */
final class JournalIndex {
  private static final int SUFFIX_CHARS = 3;
  private static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES + 1;
  private static final int LINES_BETWEEN_SAVES = 1 << 15;
  private static final int EXECUTIONS_BETWEEN_MARKS = 1024;
  private static final int FENCE_FILTER_BITS = 1 << 20;
  private static final int GROUP_FILTER_BITS = 1 << 16;
  private static final int GROUPS_FILTERED = 2048;
  private static final byte[] PROGRESS = {'p'};
  private static final byte[] FENCE_FILTER = {'f'};

  /** A place in the journal, and how many executions come before it. */
  record Mark(long position, long executions) {}

  private final KeyValue store;
  private final Map<String, Encoder> unsaved = new HashMap<>();

  /** Has a bit for every fenced attempt, so that nearly no transfer needs a look-up. */
  private final BitSet fenceFilter;

  /** Has a bit for every attempt of each group lately asked about, since most keys are new. */
  private final LinkedHashMap<String, BitSet> groupFilters = new LinkedHashMap<>();

  private boolean fenceFilterChanged;
  private int unsavedLines;
  private long lastMarked;
  private Mark end;

  JournalIndex(KeyValue store) {
    this.store = store;
    byte[] progress = store.get(PROGRESS);
    end = progress == null ? new Mark(0, 0) : parseMark(progress);
    byte[] filter = store.get(FENCE_FILTER);
    fenceFilter = filter == null ? new BitSet() : BitSet.valueOf(filter);
  }

  /** The end of the last record added. */
  Mark end() {
    return end;
  }

  /** Adds the journal's next record. */
  void add(List<Line> lines, int recordBytes) {
    long executions = end.executions();
    for (Line line : lines) {
      AttemptId attempt = line.attempt();
      String group = group(attempt);
      BitSet filter = groupFilters.get(group);
      if (filter != null) {
        filter.set(groupBit(attempt.number()));
      }
      unsaved
          .computeIfAbsent(group, _ -> new Encoder())
          .i64(attempt.number())
          .i32(attempt.reference().hashCode())
          .choice(line.verdict());
      executions += line.verdict() == Verdict.EXECUTED ? 1 : 0;
      if (line.verdict() == Verdict.FENCED) {
        fenceFilter.set(filterBit(attempt));
        fenceFilterChanged = true;
      }
    }
    unsavedLines += lines.size();
    end = new Mark(end.position() + recordBytes + AppendFile.OVERHEAD, executions);
  }

  /** Saves what is due. Every record added must be synced, lest the index outlive one. */
  void synced() {
    if (end.executions() - lastMarked >= EXECUTIONS_BETWEEN_MARKS) {
      store.write(new Batch().put(markKey(end.executions()), toBytes(end)));
      lastMarked = end.executions();
    }
    if (unsavedLines >= LINES_BETWEEN_SAVES) {
      var batch = new Batch().put(PROGRESS, toBytes(end));
      unsaved.forEach(
          (group, entries) -> batch.put(groupKey(group, end.position()), entries.toArray()));
      if (fenceFilterChanged) {
        batch.put(FENCE_FILTER, fenceFilter.toByteArray());
      }
      store.write(batch);
      unsaved.clear();
      unsavedLines = 0;
      fenceFilterChanged = false;
    }
  }

  boolean isFenced(AttemptId attempt) {
    return fenceFilter.get(filterBit(attempt)) && verdict(attempt) == Verdict.FENCED;
  }

  /** The first verdict on an attempt. */
  Verdict verdict(AttemptId attempt) {
    String group = group(attempt);
    if (!filterOf(group).get(groupBit(attempt.number()))) {
      return Verdict.NOT_SEEN;
    }
    for (byte[] part : partsOf(group)) {
      var entries = ByteBuffer.wrap(part);
      for (int at = 0; at < part.length; at += ENTRY_BYTES) {
        if (entries.getLong(at) == attempt.number()
            && entries.getInt(at + Long.BYTES) == attempt.reference().hashCode()) {
          return Verdict.values()[part[at + ENTRY_BYTES - 1]];
        }
      }
    }
    return Verdict.NOT_SEEN;
  }

  private List<byte[]> partsOf(String group) {
    var parts = new ArrayList<byte[]>();
    store.scan(
        groupKey(group, 0), groupKey(group, Long.MAX_VALUE), (_, entries) -> parts.add(entries));
    Optional.ofNullable(unsaved.get(group)).ifPresent(entries -> parts.add(entries.toArray()));
    return parts;
  }

  private BitSet filterOf(String group) {
    BitSet filter = groupFilters.get(group);
    if (filter == null) {
      filter = new BitSet(GROUP_FILTER_BITS);
      for (byte[] part : partsOf(group)) {
        for (int at = 0; at < part.length; at += ENTRY_BYTES) {
          filter.set(groupBit(ByteBuffer.wrap(part).getLong(at)));
        }
      }
      groupFilters.put(group, filter);
      if (groupFilters.size() > GROUPS_FILTERED) {
        groupFilters.pollFirstEntry();
      }
    }
    return filter;
  }

  private static int groupBit(long attempt) {
    return Long.hashCode(attempt) & (GROUP_FILTER_BITS - 1);
  }

  /** A place shortly before the execution with this number. Any thread may ask. */
  Mark markBefore(long execution) {
    var found = new ArrayList<Mark>();
    store.scanBackward(markKey(0), markKey(execution), (_, mark) -> !found.add(parseMark(mark)));
    return found.isEmpty() ? new Mark(0, 0) : found.getFirst();
  }

  private static String group(AttemptId attempt) {
    return attempt
        .reference()
        .substring(0, Math.max(0, attempt.reference().length() - SUFFIX_CHARS));
  }

  private static int filterBit(AttemptId attempt) {
    return Math.floorMod(attempt.number(), FENCE_FILTER_BITS);
  }

  private static byte[] groupKey(String group, long position) {
    return new Encoder().u8('g').text(group).i64(position).toArray();
  }

  private static byte[] markKey(long executions) {
    return new Encoder().u8('m').i64(executions).toArray();
  }

  private static byte[] toBytes(Mark mark) {
    return new Encoder()
        .u8(Wire.VERSION)
        .number(mark.position())
        .number(mark.executions())
        .toArray();
  }

  private static Mark parseMark(byte[] bytes) {
    return Decoder.parse(bytes, in -> new Mark(in.number(), in.number()));
  }
}
