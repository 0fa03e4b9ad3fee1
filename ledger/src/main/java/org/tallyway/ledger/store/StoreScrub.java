package org.tallyway.ledger.store;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.KeyValue;

/**
 * Reads the whole store a little at a time, from each start and then daily, so that damage to old
 * claims is found while a peer still has them. No answer rests on it, since every read checks its
 * own checksums.
 */
public final class StoreScrub implements AutoCloseable {
  /** With the pause, 4 MiB a second. */
  private static final int BYTES_IN_STEP = 1 << 20;

  private static final Duration PAUSE = Duration.ofMillis(250);
  private static final Duration REST = Duration.ofDays(1);
  private static final byte[] FIRST_KEY = {0};

  /** Every key begins with a letter. */
  private static final byte[] END_OF_KEYS = {(byte) 0xff};

  private final KeyValue store;
  private final Loop loop;
  private final Executor background;
  private final Consumer<String> onDamage;
  private byte[] next = FIRST_KEY;
  private long bytesLeft;
  private boolean closed;

  public StoreScrub(KeyValue store, Loop loop, Executor background, Consumer<String> onDamage) {
    this.store = store;
    this.loop = loop;
    this.background = background;
    this.onDamage = onDamage;
    stepAfter(PAUSE);
  }

  /** Waits for a step that is under way. Call it before the store is closed. */
  @Override
  public synchronized void close() {
    closed = true;
  }

  private void stepAfter(Duration pause) {
    loop.execute(() -> loop.schedule(pause, () -> background.execute(this::step)));
  }

  private synchronized void step() {
    if (closed) {
      return;
    }
    byte[] from = next;
    next = FIRST_KEY;
    bytesLeft = BYTES_IN_STEP;
    try {
      store.scan(from, END_OF_KEYS, this::pass);
      stepAfter(Arrays.equals(next, FIRST_KEY) ? REST : PAUSE);
    } catch (DamagedException damage) {
      onDamage.accept(String.valueOf(damage.getMessage()));
    }
  }

  private boolean pass(byte[] key, byte[] value) {
    if (bytesLeft <= 0) {
      next = key;
      return false;
    }
    bytesLeft -= key.length + value.length;
    return true;
  }
}
