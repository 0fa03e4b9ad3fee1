package org.tallyway.log.journal;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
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
 * All that the index held at one moment after the journal began, which the journal's events bring
 * up to date. Any such moment will do: the index may be ahead of the events, as it is after a
 * crash. A new lane's is nearly empty.
 *
 * <p>Its size is recorded last, in a file of its own, so a crash leaves it whole or absent. One
 * thread writes it; any may read.
 */
public final class IndexExport implements Stored {
  private static final String STREAM = "index";
  private static final String SIZE_FILE = "index-size";
  private static final int RECORD_BYTES = 64 << 10;

  /** Every key of the index begins with a letter. */
  private static final byte[] END_OF_KEYS = {(byte) 0xff};

  private final Directory directory;
  private volatile @Nullable SegmentedFile whole;
  private volatile long generation;

  public IndexExport(Directory directory) {
    this.directory = directory;
    if (directory.names().contains(SIZE_FILE)) {
      try (AppendFile size = directory.open(SIZE_FILE)) {
        var in = new Decoder(size.read(0));
        generation = in.i64();
        whole = open(in.i64());
      } catch (DamagedException tornOrDamaged) {
        // It is made again, if the index is sound.
      }
    }
  }

  /** Whether it is whole, and was made after this journal began. */
  public boolean suits(Journal journal) {
    return isWhole() && generation == journal.origin().generation();
  }

  private boolean isWhole() {
    return whole != null;
  }

  /** Replaces it by what the index holds now. It is absent if it stops being wanted meanwhile. */
  public void write(KeyValue index, Journal journal, BooleanSupplier wanted) {
    discard();
    generation = journal.origin().generation();
    SegmentedFile stream = open(0);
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
        finish(stream);
      }
    } finally {
      if (!isWhole()) {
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
    SegmentedFile stream = whole;
    if (stream == null) {
      throw new DamagedException("The id index was never exported in full.");
    }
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
    return Optional.ofNullable(whole).stream().toList();
  }

  @Override
  public synchronized void export(Path target) {
    if (isWhole()) {
      Stored.super.export(target);
      directory.link(SIZE_FILE, target);
    }
  }

  private synchronized void discard() {
    close();
    whole = null;
    directory.delete(SIZE_FILE);
  }

  private void finish(SegmentedFile stream) {
    stream.sync();
    try (AppendFile size = directory.open(SIZE_FILE)) {
      size.append(new Encoder().i64(generation).i64(stream.size()).toArray());
      size.sync();
    }
    whole = stream;
  }

  private SegmentedFile open(long size) {
    return new SegmentedFile(directory, STREAM, SegmentedFile.LARGE_SEGMENT_BYTES, size);
  }
}
