package org.tallyway.log.book;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.tallyway.objects.Catalog;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.ObjectId;

/** The objects that a {@link HandlingPacker} has made. */
public final class HandlingObjects implements Catalog {
  private final KeyValue index;

  /** Negative until it is read. The upkeep asks for it several times a second. */
  private long known = -1;

  public HandlingObjects(KeyValue index) {
    this.index = index;
  }

  synchronized void add(ObjectId object, Batch write) {
    index.write(write.put(Keys.HANDLING_OBJECTS.of(end()), object.toBytes()));
    known++;
  }

  @Override
  public synchronized long end() {
    known = known < 0 ? readEnd() : known;
    return known;
  }

  private long readEnd() {
    var end = new AtomicLong();
    index.scanBackward(
        Keys.HANDLING_OBJECTS.of(0),
        Keys.HANDLING_OBJECTS.of(Long.MAX_VALUE),
        (key, _) -> end.addAndGet(Keys.numberIn(key) + 1) == 0);
    return end.get();
  }

  @Override
  public Optional<ObjectId> at(long number) {
    return Optional.ofNullable(index.get(Keys.HANDLING_OBJECTS.of(number)))
        .map(stored -> Decoder.parse(stored, ObjectId::decode));
  }
}
