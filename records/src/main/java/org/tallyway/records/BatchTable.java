package org.tallyway.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.tallyway.client.records.DatedOutcome;
import org.tallyway.client.records.LoggedDecision;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/** One lane's part of each batch: when it began, and its sums. It is never dropped. */
record BatchTable(KeyValue store, int lane) {
  /** A batch's name, and when its first decision was logged. */
  record Start(long atMs, String name) {
    static final Comparator<Start> ORDER =
        Comparator.comparingLong(Start::atMs).thenComparing(Start::name);
  }

  record Part(long startMs, Sums sums) {}

  /** The changes of one page. */
  final class Changes {
    private final Map<String, Part> parts = new HashMap<>();

    void addRow(Batch batch, LoggedDecision logged, DatedOutcome before, DatedOutcome after) {
      parts
          .computeIfAbsent(logged.batch(), name -> get(name).orElseGet(() -> begin(batch, logged)))
          .sums()
          .addRow(logged.decision(), before, after);
    }

    private Part begin(Batch batch, LoggedDecision first) {
      batch.put(
          keyOf(new Start(first.loggedAtMs(), first.batch())),
          new Encoder().number(first.loggedAtMs()).text(first.batch()).toArray());
      return new Part(first.loggedAtMs(), new Sums());
    }

    void writeTo(Batch batch) {
      parts.forEach(
          (name, part) ->
              batch.put(
                  keyOf(name),
                  new Encoder().number(part.startMs()).bytes(part.sums().toBytes()).toArray()));
    }
  }

  Optional<Part> get(String name) {
    return Optional.ofNullable(store.get(keyOf(name)))
        .map(
            stored -> {
              var in = new Decoder(stored);
              var part = new Part(in.number(), new Sums());
              part.sums().addStored(in.bytes(stored.length).array());
              return part;
            });
  }

  /** The newest wanted ones, from below one back to a time. */
  List<Start> newest(Start below, long fromMs, int limit, Predicate<Start> wanted) {
    List<Start> found = new ArrayList<>();
    byte[] first = keyOf(new Start(fromMs, ""));
    if (Arrays.compareUnsigned(first, keyOf(below)) < 0) {
      store.scanBackward(
          first,
          keyOf(below),
          (_, value) -> {
            var in = new Decoder(value);
            Optional.of(new Start(in.number(), in.text(value.length)))
                .filter(wanted)
                .ifPresent(found::add);
            return found.size() < limit;
          });
    }
    return found;
  }

  private byte[] keyOf(String name) {
    return Table.BATCHES.key(lane).raw(name.getBytes(UTF_8)).toArray();
  }

  private byte[] keyOf(Start start) {
    return Table.BATCH_STARTS
        .key(lane)
        .i64(start.atMs())
        .raw(start.name().getBytes(UTF_8))
        .toArray();
  }
}
