package org.tallyway.archive.counts;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.tallyway.protocol.counts.CountProof;
import org.tallyway.protocol.counts.CountsPage;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.Directory;
import org.tallyway.runtime.store.KeyValue;

/**
 * A lane's counts with no entries behind them. They begin as the pages under one seal. Nothing is
 * durable until {@link #save}. For one thread; any call may throw {@link DamagedException}.
 */
public final class BareCounts implements AutoCloseable {
  private static final byte[] POINT_KEY = {'p'};
  private static final byte[] MARKER_KEY = {'m'};

  private final KeyValue index;
  private final UndoLog undo;
  private final CountsMap map;

  /** Opens them as they were last saved, or empty. The caller closes the store. */
  public BareCounts(Directory directory, KeyValue index) {
    this.index = index;
    var in =
        new Decoder(
            Objects.requireNonNullElse(
                index.get(POINT_KEY), point(0, CountsMark.EMPTY, CountsTree.EMPTY_ROOT)));
    long sealedWindows = in.number();
    undo = UndoLog.from(index, sealedWindows);
    map =
        new CountsMap(
            new CountsMap.Files(directory, "counts", CountsMap.SEGMENT_BYTES),
            (CountsMark.Paged) CountsMark.decode(in),
            Hash.decode(in),
            sealedWindows,
            undo,
            (_, _, _) -> true);
  }

  /** That of the last save, if there was one. */
  public Optional<byte[]> marker() {
    return Optional.ofNullable(index.get(MARKER_KEY));
  }

  /** Takes each checked page once, before the first seal. Its accounts have no links. */
  public void fill(CountsPage page) {
    Map<Hash, Latest> accounts = new LinkedHashMap<>();
    page.counts().forEach((tag, count) -> accounts.put(tag, new Latest(count, 0)));
    if (!accounts.isEmpty()) {
      map.fill(accounts);
    }
  }

  public Latest latest(Hash tag) {
    return map.latest(tag);
  }

  /** Takes the accounts that the next window changed. The first window is that of the pages. */
  public void seal(long window, Map<Hash, Latest> changed) {
    // The replaced links only serve to check borrowed pages, and these counts borrow none.
    var _ = map.seal(new CountsMap.Changes(window, Rows.of(changed), new long[changed.size()]));
    map.clean();
  }

  public long sealedWindows() {
    return map.sealedWindows();
  }

  public Hash root() {
    return map.root();
  }

  /** A count under the newest seal or the one before, if that is its root. */
  public Optional<CountProof> prove(Hash tag, long window, Hash root) {
    return map.prove(tag, window, root);
  }

  /** See {@link CountsMap#sample}. */
  public Optional<CountProof> sample(Hash tag, long window, Hash root) {
    return map.sample(tag, window, root);
  }

  public boolean isCrowded(Hash tag) {
    return map.isCrowded(tag);
  }

  /** It waits for the disk. */
  public void save(byte[] marker) {
    CountsMark.Paged mark = map.save(true);
    map.sync();
    index.write(
        new Batch().put(POINT_KEY, point(sealedWindows(), mark, root())).put(MARKER_KEY, marker));
    undo.dropWhile(window -> window + 1 < sealedWindows());
    index.flush();
    map.dropBefore(mark);
  }

  @Override
  public void close() {
    map.close();
  }

  private static byte[] point(long sealedWindows, CountsMark mark, Hash root) {
    return new Encoder().number(sealedWindows).put(mark).put(root).toArray();
  }
}
