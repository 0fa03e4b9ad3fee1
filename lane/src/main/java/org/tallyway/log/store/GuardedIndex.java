package org.tallyway.log.store;

import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.KeyValue;

/** The id index. If it did not open, or is found to lack ids, every use of it fails as damage. */
final class GuardedIndex implements KeyValue {
  private volatile @Nullable KeyValue store;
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

  boolean isLost() {
    return loss != null;
  }

  /** Closes it for good, so that its files can be replaced. No other thread may be using it. */
  void giveUp() {
    condemn(new DamagedException("The id index is being rebuilt."));
    close();
    store = null;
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
    Optional.ofNullable(store).ifPresent(KeyValue::setDamageAside);
  }

  @Override
  public boolean hasDamageAside() {
    return Optional.ofNullable(store).filter(KeyValue::hasDamageAside).isPresent();
  }

  @Override
  public void close() {
    Optional.ofNullable(store).ifPresent(KeyValue::close);
  }

  private KeyValue usable() {
    DamagedException damage = loss;
    if (damage != null) {
      throw damage;
    }
    return Objects.requireNonNull(store);
  }
}
