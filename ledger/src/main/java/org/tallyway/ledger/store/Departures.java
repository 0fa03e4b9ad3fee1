package org.tallyway.ledger.store;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.tallyway.ledgerapi.Departure;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * The file that each slot's held attempt has left in, at a bank that takes files, and the attempts
 * that were freed after they had left.
 */
public final class Departures {
  private final KeyValue store;

  /** The runs that have any, so that other banks' payments cost no look-up. */
  private final Set<Run> runs = new HashSet<>();

  private final Map<Run, Map<Integer, String>> open = new TreeMap<>();
  private final Map<SlotId, List<Long>> newlyFreed = new TreeMap<>();

  Departures(KeyValue store) {
    this.store = store;
    store.scan(
        Keys.DEPARTURES.first(),
        Keys.DEPARTURES.end(),
        (key, _) -> {
          runs.add(Keys.runOf(key));
          return true;
        });
  }

  public boolean mayHave(SlotId slot) {
    return !runs.isEmpty() && runs.contains(slot.run());
  }

  public String of(SlotId slot) {
    return mayHave(slot)
        ? in(slot.run()).getOrDefault(slot.offset(), Departure.UNNAMED)
        : Departure.UNNAMED;
  }

  public void keep(SlotId slot, String file) {
    in(slot.run()).put(slot.offset(), file);
    runs.add(slot.run());
  }

  public void forget(SlotId slot) {
    if (mayHave(slot)) {
      in(slot.run()).remove(slot.offset());
    }
  }

  /** Notes that the slot's held attempt is freed. Call it before {@link #forget}. */
  public void free(SlotId slot, long attempt) {
    if (Departure.isFile(of(slot))) {
      newlyFreed.put(slot, Stream.concat(freedIn(slot).stream(), Stream.of(attempt)).toList());
    }
  }

  public List<Long> freedIn(SlotId slot) {
    List<Long> unwritten = newlyFreed.get(slot);
    if (unwritten != null) {
      return unwritten;
    }
    byte[] stored = store.get(Keys.FREED_DEPARTURES.of(slot.lane(), slot.slot()));
    return stored == null
        ? List.of()
        : Decoder.parse(stored, in -> in.list(in.remaining(), Decoder::i64));
  }

  void writeTo(Batch batch) {
    newlyFreed.forEach(
        (slot, attempts) -> {
          var out = new Encoder().u8(Wire.VERSION);
          out.list(attempts, Encoder::i64);
          batch.put(Keys.FREED_DEPARTURES.of(slot.lane(), slot.slot()), out.toArray());
        });
    newlyFreed.clear();
    open.forEach(
        (run, files) -> {
          if (files.isEmpty()) {
            batch.delete(Keys.DEPARTURES.of(run));
            runs.remove(run);
          } else {
            var out = new Encoder().u8(Wire.VERSION).number(files.size());
            files.forEach((offset, file) -> out.number(offset).text(file));
            batch.put(Keys.DEPARTURES.of(run), out.toArray());
          }
        });
    open.clear();
  }

  private Map<Integer, String> in(Run run) {
    return open.computeIfAbsent(run, this::load);
  }

  private Map<Integer, String> load(Run run) {
    byte[] stored = runs.contains(run) ? store.get(Keys.DEPARTURES.of(run)) : null;
    return stored == null ? new TreeMap<>() : Decoder.parse(stored, Departures::decode);
  }

  private static Map<Integer, String> decode(Decoder in) {
    Map<Integer, String> files = new TreeMap<>();
    for (int left = in.number(Run.SLOTS); left > 0; left--) {
      files.put(in.number(Run.SLOTS - 1), in.text(Departure.MAX_FILE_BYTES));
    }
    return files;
  }
}
