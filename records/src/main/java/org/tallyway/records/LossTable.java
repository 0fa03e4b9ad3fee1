package org.tallyway.records;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.tallyway.client.records.LanePage;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/** One lane's decisions that are lost for good, and the moments of all rows that cannot be made. */
record LossTable(KeyValue store, int lane) {
  void add(Batch batch, LanePage.Lost lost) {
    batch.put(Table.LOST_SLOTS.key(lane, lost.slot()), bytesOf(lost.loggedAtMs()));
    batch.put(Table.MISSING_DECISIONS.key(lane, lost.loggedAtMs()), bytesOf(lost.loggedAtMs()));
    addRowAt(batch, lost.loggedAtMs());
  }

  void addRowAt(Batch batch, long utcMs) {
    batch.put(Table.MISSING_ROWS.key(lane, utcMs), bytesOf(utcMs));
  }

  /** Empty unless that slot's decision is lost. */
  Optional<Long> loggedAtMs(long slot) {
    return Optional.ofNullable(store.get(Table.LOST_SLOTS.key(lane, slot))).map(LossTable::timeIn);
  }

  /** The first and last moment of a period at which a row is missing, if one is. */
  List<Long> rowsIn(long fromMs, long toMs) {
    return endsIn(Table.MISSING_ROWS, fromMs, toMs);
  }

  /** The same for decisions' own rows, by which a search goes. */
  List<Long> decisionsIn(long fromMs, long toMs) {
    return endsIn(Table.MISSING_DECISIONS, fromMs, toMs);
  }

  private List<Long> endsIn(Table table, long fromMs, long toMs) {
    List<Long> found = new ArrayList<>();
    if (fromMs < toMs) {
      KeyValue.Visitor one = (_, value) -> !found.add(timeIn(value));
      store.scan(table.key(lane, fromMs), table.key(lane, toMs), one);
      store.scanBackward(table.key(lane, fromMs), table.key(lane, toMs), one);
    }
    return found;
  }

  private static byte[] bytesOf(long utcMs) {
    return new Encoder().number(utcMs).toArray();
  }

  private static long timeIn(byte[] value) {
    return new Decoder(value).number();
  }
}
