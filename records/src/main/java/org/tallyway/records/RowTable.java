package org.tallyway.records;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.tallyway.client.records.DatedOutcome;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/** One lane's rows in order of time, without their decisions. Those of one moment share records. */
record RowTable(KeyValue store, int lane) {
  private static final int IN_RECORD = 512;

  record Row(RowKey key, long slot, DatedOutcome before, DatedOutcome after) {}

  /** The numbers of each kind of row must rise, here and from one call to the next. */
  void add(Batch batch, List<Row> rows) {
    for (int from = 0, to = 1; from < rows.size(); to++) {
      RowKey last = rows.get(to - 1).key();
      if (to == rows.size()
          || to - from == IN_RECORD
          || rows.get(to).key().atMs() != last.atMs()
          || rows.get(to).key().isChange() != last.isChange()) {
        batch.put(bytesOf(last), encode(rows.subList(from, to)));
        from = to;
      }
    }
  }

  /** Visits the rows from one key up to but not another, while the visitor returns true. */
  void scan(RowKey from, RowKey to, Predicate<Row> visitor) {
    if (from.compareTo(to) < 0) {
      store.scan(
          bytesOf(from.ceilingIn(lane)),
          Table.ROWS.key(lane, to.atMs() + 1),
          (_, value) ->
              decode(value).stream()
                  .filter(row -> row.key().compareTo(from) >= 0)
                  .allMatch(row -> row.key().compareTo(to) < 0 && visitor.test(row)));
    }
  }

  Optional<Row> first(long fromMs, long toMs, Predicate<Row> wanted) {
    List<Row> found = new ArrayList<>();
    scan(
        RowKey.firstAt(fromMs), RowKey.firstAt(toMs), row -> !(wanted.test(row) && found.add(row)));
    return found.stream().findFirst();
  }

  void dropBefore(Batch batch, long utcMs) {
    batch.deleteRange(Table.ROWS.key(lane, 0), Table.ROWS.key(lane, utcMs));
  }

  private byte[] bytesOf(RowKey key) {
    return Table.ROWS.key(lane).i64(key.atMs()).bool(key.isChange()).i64(key.number()).toArray();
  }

  /** A row has only what differs from the one before, which is mostly three bytes. */
  private static byte[] encode(List<Row> rows) {
    var out = new Encoder().bool(rows.getFirst().key().isChange());
    Row last = beforeFirst();
    for (Row row : rows) {
      boolean alike = row.before().equals(last.before()) && row.after().equals(last.after());
      out.number(row.key().number() - last.key().number())
          .number(row.slot() ^ last.slot())
          .bool(alike);
      if (!alike) {
        out.put(row.before()).put(row.after());
      }
      last = row;
    }
    return out.toArray();
  }

  private List<Row> decode(byte[] value) {
    var in = new Decoder(value);
    boolean isChange = in.bool();
    List<Row> rows = new ArrayList<>();
    for (Row last = beforeFirst(); in.remaining() > 0; last = rows.getLast()) {
      long number = last.key().number() + in.number();
      long slot = last.slot() ^ in.number();
      boolean alike = in.bool();
      DatedOutcome before = alike ? last.before() : DatedOutcome.decode(in);
      DatedOutcome after = alike ? last.after() : DatedOutcome.decode(in);
      rows.add(new Row(new RowKey(after.atMs(), lane, isChange, number), slot, before, after));
    }
    return rows;
  }

  private static Row beforeFirst() {
    return new Row(RowKey.firstAt(0), 0, DatedOutcome.NONE, DatedOutcome.NONE);
  }
}
