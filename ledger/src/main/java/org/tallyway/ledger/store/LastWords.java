package org.tallyway.ledger.store;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.tallyway.ledgerapi.LedgerWire;
import org.tallyway.ledgerapi.Seen;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.spend.Offsets;

/**
 * The entry of the last word about each slot, by subject, so that an order can be compared with
 * what its sender had {@link Seen}. A word counts even if it changed nothing, since the order that
 * it was meant to undo may still be on its way.
 */
public final class LastWords {
  public enum Subject {
    /** What came back of the payment. */
    RETURN(Keys.LAST_ON_RETURN),

    /** That the log is to send it no more. */
    STOP(Keys.LAST_STOP),

    /** That the log may send it again. */
    RELEASE(Keys.LAST_RELEASE);

    private final Keys keys;

    Subject(Keys keys) {
      this.keys = keys;
    }
  }

  private record Place(Subject subject, Run run) {
    byte[] key() {
      return subject.keys.of(run);
    }
  }

  private final KeyValue store;
  private final History history;

  /** For each place, the offsets by the entry of their last word. */
  private final Map<Place, NavigableMap<Long, BitSet>> unwritten = new HashMap<>();

  /** Zero until they have begun. */
  private long begunAt;

  LastWords(KeyValue store, History history) {
    this.store = store;
    this.history = history;
    byte[] stored = store.get(Keys.LAST_WORDS_BEGUN.first());
    begunAt = stored == null ? 0 : Decoder.parse(stored, Decoder::number);
  }

  public boolean haveBegun() {
    return begunAt > 0;
  }

  /** It takes a command of its own, since replicas of the last release keep none. */
  public void begin() {
    if (!haveBegun()) {
      begunAt = history.nextIndex();
    }
  }

  /** Notes that the entry being applied speaks of these slots. */
  public void note(Subject subject, List<SlotId> slots) {
    if (!haveBegun()) {
      return;
    }
    offsetsOf(slots)
        .forEach(
            (run, offsets) -> {
              var byEntry = unwritten.computeIfAbsent(new Place(subject, run), this::load);
              byEntry.values().forEach(earlier -> earlier.andNot(offsets));
              byEntry.values().removeIf(BitSet::isEmpty);
              byEntry.computeIfAbsent(history.nextIndex(), _ -> new BitSet()).or(offsets);
            });
  }

  /** Those of the slots that are known to have had no word on the subject since. */
  public List<SlotId> silentSince(Seen seen, Subject subject, List<SlotId> slots) {
    if (!haveBegun() || !history.hasSince(seen, begunAt)) {
      return List.of();
    }
    Map<Run, BitSet> later = new HashMap<>();
    return slots.stream()
        .filter(
            slot ->
                !later
                    .computeIfAbsent(slot.run(), run -> after(seen, new Place(subject, run)))
                    .get(slot.offset()))
        .toList();
  }

  private BitSet after(Seen seen, Place place) {
    var offsets = new BitSet();
    Objects.requireNonNullElseGet(unwritten.get(place), () -> load(place))
        .tailMap(seen.index(), false)
        .values()
        .forEach(offsets::or);
    return offsets;
  }

  private static Map<Run, BitSet> offsetsOf(List<SlotId> slots) {
    Map<Run, BitSet> byRun = new HashMap<>();
    slots.forEach(slot -> byRun.computeIfAbsent(slot.run(), _ -> new BitSet()).set(slot.offset()));
    return byRun;
  }

  private NavigableMap<Long, BitSet> load(Place place) {
    var byEntry = new TreeMap<Long, BitSet>();
    byte[] stored = store.get(place.key());
    if (stored != null) {
      Decoder.parse(
              stored,
              in -> in.list(Run.SLOTS, from -> Map.entry(from.number(), Offsets.decode(from))))
          .forEach(each -> byEntry.put(each.getKey(), each.getValue()));
    }
    return byEntry;
  }

  void writeTo(Batch batch) {
    if (haveBegun()) {
      batch.put(Keys.LAST_WORDS_BEGUN.first(), LedgerWire.NUMBER.encode(begunAt));
    }
    unwritten.forEach(
        (place, byEntry) -> {
          Wire all =
              out ->
                  out.list(
                      List.copyOf(byEntry.entrySet()),
                      (to, each) -> Offsets.encode(to.number(each.getKey()), each.getValue()));
          batch.put(place.key(), all.toBytes());
        });
    unwritten.clear();
  }
}
