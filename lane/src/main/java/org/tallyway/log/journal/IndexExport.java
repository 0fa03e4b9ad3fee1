package org.tallyway.log.journal;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.store.Stored;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.AppendFile;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.Directory;
import org.tallyway.runtime.store.KeyValue;

/**
 * All that the index held at one moment after a mark, which the journal's events from that mark on
 * bring up to date. Any such moment will do, since an event may be applied twice. It names the
 * index's objects, and does not hold them.
 *
 * <p>There are two places for it, so that it stays whole while its successor is written. Its size
 * is recorded last, in a file of its own. One thread writes it; any may read.
 */
public final class IndexExport implements Stored {
  private static final List<String> PLACES = List.of("index", "export");
  private static final String SIZE_SUFFIX = "-size";
  private static final int RECORD_BYTES = 64 << 10;

  /** Every key of the index begins with a letter. */
  private static final byte[] END_OF_KEYS = {(byte) 0xff};

  private record Whole(String place, long serial, IndexMark from, SegmentedFile stream) {}

  private final Directory directory;
  private volatile Optional<Whole> whole;

  public IndexExport(Directory directory) {
    this.directory = directory;
    List<Whole> found = PLACES.stream().flatMap(place -> openWhole(place).stream()).toList();
    whole = found.stream().max(Comparator.comparingLong(Whole::serial));
    found.stream().filter(each -> !whole.equals(Optional.of(each))).forEach(this::discard);
  }

  private Optional<Whole> openWhole(String place) {
    if (directory.names().contains(place + SIZE_SUFFIX)) {
      try (AppendFile size = directory.open(place + SIZE_SUFFIX)) {
        var in = new Decoder(size.read(0));
        return Optional.of(new Whole(place, in.i64(), IndexMark.decode(in), open(place, in.i64())));
      } catch (DamagedException tornOrDamaged) {
        // It is made again, if the index is sound.
      }
    }
    return Optional.empty();
  }

  /** Its mark, if it is whole and the journal leads from there to this one. */
  public Optional<IndexMark> markBefore(Journal.Mark end) {
    return whole
        .map(Whole::from)
        .filter(
            from ->
                from.journal().origin().equals(end.origin())
                    && from.journal().size() <= end.size());
  }

  public long bytes() {
    return whole.map(each -> each.stream().size()).orElse(0L);
  }

  /**
   * Replaces it by what the index holds now, unless that stops being wanted.
   *
   * @param from the index has had all before this mark
   */
  public void write(KeyValue index, IndexMark from, BooleanSupplier wanted) {
    String place = PLACES.get(whole.map(last -> 1 - PLACES.indexOf(last.place())).orElse(0));
    directory.delete(place + SIZE_SUFFIX);
    var next = new Whole(place, whole.map(Whole::serial).orElse(0L) + 1, from, open(place, 0));
    SegmentedFile stream = next.stream();
    try {
      var pairs = new Encoder[] {new Encoder()};
      index.scan(
          new byte[] {0},
          END_OF_KEYS,
          (key, value) -> {
            if (pairs[0].bytes(key).bytes(value).size() >= RECORD_BYTES) {
              stream.append(List.of(pairs[0].toArray()));
              pairs[0] = new Encoder();
            }
            return wanted.getAsBoolean();
          });
      if (wanted.getAsBoolean()) {
        stream.append(List.of(pairs[0].toArray()));
        finish(next);
      }
    } finally {
      if (!whole.equals(Optional.of(next))) {
        stream.close();
      }
    }
  }

  /**
   * Gives its keys and values as batches, until the reader returns false.
   *
   * @return whether it took them all
   * @throws DamagedException if it is damaged or absent
   */
  public boolean read(Predicate<Batch> reader) {
    SegmentedFile stream =
        whole
            .orElseThrow(() -> new DamagedException("The id index was never exported in full."))
            .stream();
    for (long position = 0; position < stream.size(); ) {
      byte[] record = stream.read(position);
      var batch = new Batch();
      for (var in = new Decoder(record); in.remaining() > 0; ) {
        batch.put(in.bytes(record.length).array(), in.bytes(record.length).array());
      }
      if (!reader.test(batch)) {
        return false;
      }
      position += SegmentedFile.span(record.length);
    }
    return true;
  }

  @Override
  public List<SegmentedFile> files() {
    return whole.map(Whole::stream).stream().toList();
  }

  @Override
  public synchronized void export(Path target) {
    Stored.super.export(target);
    whole.ifPresent(each -> directory.link(each.place() + SIZE_SUFFIX, target));
  }

  /** For an export that no journal leads on from. */
  public synchronized void discard() {
    whole.ifPresent(this::discard);
    whole = Optional.empty();
  }

  /** The scrub may still be reading it, and then finds that it has ended. */
  private void discard(Whole old) {
    directory.delete(old.place() + SIZE_SUFFIX);
    old.stream().beginAt(old.stream().size());
    old.stream().close();
    open(old.place(), 0).close();
  }

  private void finish(Whole next) {
    next.stream().sync();
    try (AppendFile size = directory.open(next.place() + SIZE_SUFFIX)) {
      size.append(
          new Encoder().i64(next.serial()).put(next.from()).i64(next.stream().size()).toArray());
      size.sync();
    }
    synchronized (this) {
      Optional<Whole> former = whole;
      whole = Optional.of(next);
      former.ifPresent(this::discard);
    }
  }

  private SegmentedFile open(String place, long size) {
    return new SegmentedFile(directory, place, SegmentedFile.LARGE_SEGMENT_BYTES, size);
  }
}
