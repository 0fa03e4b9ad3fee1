package org.tallyway.archive;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.Optional;
import org.tallyway.archive.counts.CountsMark;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.window.WindowStore;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.Directory;
import org.tallyway.runtime.store.KeyValue;

/**
 * The point at which an archive opens. It is written only after the files that it measures are
 * synced, and its version stands for the layout of them all.
 *
 * @param marker the owner's own bytes for this point
 */
record Manifest(
    int lane, WindowStore.Mark windows, CountsMark counts, Mirror.Mark mirror, Bytes marker)
    implements Wire {

  private static final byte[] KEY = {'m'};

  /** Holds the number of the save, so that a {@link Spare} shows if the index has fallen back. */
  private static final byte[] NUMBER_KEY = {'n'};

  /** The number of the index's last numbered save, or 0. */
  static long numberIn(KeyValue index) {
    byte[] stored = index.get(NUMBER_KEY);
    return stored == null ? 0 : new Decoder(stored).i64();
  }

  static Optional<Manifest> in(KeyValue index) {
    return Optional.ofNullable(index.get(KEY)).map(bytes -> Decoder.parse(bytes, Manifest::decode));
  }

  /** The stored manifest. A new archive gets one before it has any file. */
  static Manifest load(int lane, KeyValue index, Directory directory) {
    Optional<Manifest> stored = in(index);
    if (stored.isPresent()) {
      Manifest manifest = stored.get();
      require(manifest.lane == lane, "this archive belongs to lane " + manifest.lane);
      return manifest;
    }
    if (directory.names().stream().anyMatch(name -> name.endsWith(SegmentedFile.SUFFIX))) {
      throw new DamagedException("The archive has its segment files but has lost its index.");
    }
    var empty =
        new Manifest(
            lane,
            WindowStore.Mark.EMPTY,
            CountsMark.EMPTY,
            Mirror.Mark.EMPTY,
            Bytes.wrap(new byte[0]));
    empty.save(index);
    return empty;
  }

  /** Blocks until this manifest, and all that was written to the index before it, is durable. */
  void save(KeyValue index) {
    save(index, new Batch());
  }

  void save(KeyValue index, long number) {
    save(index, new Batch().put(NUMBER_KEY, new Encoder().i64(number).toArray()));
  }

  private void save(KeyValue index, Batch write) {
    index.write(write.put(KEY, toBytes()));
    index.flush();
  }

  Manifest with(CountsMark otherCounts) {
    return new Manifest(lane, windows, otherCounts, mirror, marker);
  }

  Manifest with(Mirror.Mark otherMirror) {
    return new Manifest(lane, windows, counts, otherMirror, marker);
  }

  @Override
  public void encode(Encoder out) {
    out.number(lane).put(windows).put(counts).put(mirror).bytes(marker);
  }

  static Manifest decode(Decoder in) {
    return new Manifest(
        Genesis.decodeLane(in),
        WindowStore.Mark.decode(in),
        CountsMark.decode(in),
        Mirror.Mark.decode(in),
        in.bytes(in.remaining()));
  }
}
