package org.tallyway.runtime.store;

import java.nio.file.Path;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A store whose writes are made on another thread, for a loop that cannot wait for a large one. A
 * look-up or a scan reads through the waiting writes, and any other call first finishes them, so it
 * behaves just as the store does. One thread writes and reads, and any may flush. A batch must not
 * be changed once it is handed over.
 */
public final class WriteBehind implements KeyValue {
  /** With more batches waiting, the caller writes them, and so cannot outrun the store. */
  private static final int MAX_WAITING = 2;

  private final KeyValue store;
  private final Executor writer;
  private final Deque<Batch> waiting = new ConcurrentLinkedDeque<>();
  private volatile boolean metDamage;

  public WriteBehind(KeyValue store, Executor writer) {
    this.store = store;
    this.writer = writer;
  }

  @Override
  public void write(Batch batch) {
    waiting.add(batch);
    if (waiting.size() > MAX_WAITING) {
      current();
    } else {
      writer.execute(this::writeUnlessDamaged);
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    // Newest first. A batch leaves the queue only once the store has it, and all before it.
    for (Batch batch : waiting.reversed()) {
      for (Batch.Change change : batch.changes().reversed()) {
        if (change.touches(key)) {
          return change.result();
        }
      }
    }
    return store.get(key);
  }

  @Override
  public void scan(byte[] from, byte[] to, Visitor visitor) {
    new WaitingChanges(unwritten(), from, to, visitor).scan(store);
  }

  @Override
  public void scanBackward(byte[] from, byte[] to, Visitor visitor) {
    new WaitingChanges(unwritten(), from, to, visitor).scanBackward(store);
  }

  @Override
  public void flush() {
    current().flush();
  }

  @Override
  public void checkpoint(Path directory) {
    current().checkpoint(directory);
  }

  @Override
  public void verify() {
    current().verify();
  }

  @Override
  public synchronized void close() {
    writeUnlessDamaged();
    waiting.clear();
    store.close();
  }

  private List<Batch> unwritten() {
    if (metDamage) {
      current();
    }
    return List.copyOf(waiting);
  }

  private void writeUnlessDamaged() {
    try {
      current();
    } catch (DamagedException damage) {
      // The batch stays, so the next scan or flush meets the damage too, and can report it.
      metDamage = true;
    }
  }

  private synchronized KeyValue current() {
    for (Batch batch = waiting.peek(); batch != null; batch = waiting.peek()) {
      store.write(batch);
      waiting.remove();
    }
    return store;
  }
}
