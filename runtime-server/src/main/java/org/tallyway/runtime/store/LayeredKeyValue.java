package org.tallyway.runtime.store;

import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A damaged store that is only read, beneath a newer one that takes every write. Nothing rewrites
 * the damaged files, so a bad block fails only the reads that need it.
 */
final class LayeredKeyValue implements KeyValue {
  /** The newer store's directory, inside the damaged one's. */
  static final String NEWER = "newer";

  /** A deleted key's value in the newer store. Every other value there has one more byte. */
  private static final byte[] DELETED = {};

  private final KeyValue damaged;
  private final KeyValue newer;

  LayeredKeyValue(KeyValue damaged, KeyValue newer) {
    this.damaged = damaged;
    this.newer = newer;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] stored = newer.get(key);
    if (stored == null) {
      return damaged.get(key);
    }
    return stored.length == 0 ? null : shortened(stored);
  }

  @Override
  public void scan(byte[] from, byte[] to, Visitor visitor) {
    new Merge(from, to, true, visitor).run();
  }

  @Override
  public void scanBackward(byte[] from, byte[] to, Visitor visitor) {
    new Merge(from, to, false, visitor).run();
  }

  @Override
  public void write(Batch batch) {
    var out = new Batch();
    for (Batch.Change change : batch.changes()) {
      switch (change) {
        case Batch.Put(byte[] key, byte[] value) -> out.put(key, lengthened(value));
        case Batch.PutLater(byte[] key, var value) -> out.put(key, lengthened(value.get()));
        case Batch.Delete(byte[] key) -> out.put(key, DELETED);
        case Batch.DeleteRange(byte[] from, byte[] to) -> {
          out.deleteRange(from, to);
          damaged.scan(
              from,
              to,
              (key, _) -> {
                out.put(key, DELETED);
                return true;
              });
        }
      }
    }
    newer.write(out);
  }

  @Override
  public void flush() {
    newer.flush();
  }

  @Override
  public void checkpoint(Path directory) {
    damaged.checkpoint(directory);
    newer.checkpoint(directory.resolve(NEWER));
  }

  @Override
  public void verify() {
    damaged.verify();
    newer.verify();
  }

  @Override
  public void setDamageAside() {
    newer.setDamageAside();
  }

  @Override
  public boolean hasDamageAside() {
    return true;
  }

  @Override
  public void close() {
    try {
      newer.close();
    } finally {
      damaged.close();
    }
  }

  /** With a zero added. For a key, that is the next that could exist. */
  private static byte[] lengthened(byte[] bytes) {
    return Arrays.copyOf(bytes, bytes.length + 1);
  }

  private static byte[] shortened(byte[] bytes) {
    return Arrays.copyOf(bytes, bytes.length - 1);
  }

  /** One scan of the newer store, with the damaged one's keys filled in between. */
  private final class Merge {
    private final boolean forward;
    private final Visitor visitor;
    private byte[] from;
    private byte[] to;
    private boolean going = true;

    Merge(byte[] from, byte[] to, boolean forward, Visitor visitor) {
      this.from = from;
      this.to = to;
      this.forward = forward;
      this.visitor = visitor;
    }

    void run() {
      visit(newer, from, to, this::fromNewer);
      visit(damaged, from, to, this::show);
    }

    private boolean fromNewer(byte[] key, byte[] stored) {
      if (forward) {
        visit(damaged, from, key, this::show);
        from = lengthened(key);
      } else {
        visit(damaged, lengthened(key), to, this::show);
        to = key;
      }
      return going && (stored.length == 0 || show(key, shortened(stored)));
    }

    private boolean show(byte[] key, byte[] value) {
      going = visitor.visit(key, value);
      return going;
    }

    private void visit(KeyValue store, byte[] low, byte[] high, Visitor each) {
      if (!going || Arrays.compareUnsigned(low, high) >= 0) {
        return;
      }
      if (forward) {
        store.scan(low, high, each);
      } else {
        store.scanBackward(low, high, each);
      }
    }
  }
}
