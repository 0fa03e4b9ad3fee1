package org.tallyway.log.book;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.tallyway.objects.Catalog;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.ObjectId;

/** The objects that a {@link HandlingPacker} has made. */
public record HandlingObjects(KeyValue index) implements Catalog {
  @Override
  public long end() {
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
