package org.tallyway.log.store;

import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.KeyValue;

/** The id index. If it did not open, or is found to lack ids, every use of it fails as damage. */
final class GuardedIndex implements KeyValue {
  private final @Nullable KeyValue store;
  private volatile @Nullable DamagedException loss;

  private GuardedIndex(@Nullable KeyValue store, @Nullable DamagedException loss) {
    this.store = store;
    this.loss = loss;
  }

  static GuardedIndex open(Supplier<KeyValue> opening) {
    try {
      return new GuardedIndex(opening.get(), null);
    } catch (DamagedException damage) {
      return new GuardedIndex(null, damage);
    }
  }

  void condemn(DamagedException why) {
    loss = why;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return usable().get(key);
  }

  @Override
  public void scan(byte[] from, byte[] to, Visitor visitor) {
    usable().scan(from, to, visitor);
  }

  @Override
  public void scanBackward(byte[] from, byte[] to, Visitor visitor) {
    usable().scanBackward(from, to, visitor);
  }

  @Override
  public void write(Batch batch) {
    usable().write(batch);
  }

  @Override
  public void flush() {
    usable().flush();
  }

  @Override
  public void checkpoint(Path directory) {
    usable().checkpoint(directory);
  }

  @Override
  public void verify() {
    usable().verify();
  }

  @Override
  public void setDamageAside() {
    if (store != null) {
      store.setDamageAside();
    }
  }

  @Override
  public boolean hasDamageAside() {
    return store != null && store.hasDamageAside();
  }

  @Override
  public void close() {
    if (store != null) {
      store.close();
    }
  }

  private KeyValue usable() {
    DamagedException damage = loss;
    if (damage != null) {
      throw damage;
    }
    return Objects.requireNonNull(store);
  }
}
