package org.tallyway.objects;

import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.tallyway.runtime.store.ObjectId;

/**
 * An owner's list of its objects, numbered from 0 in the order in which it made them. Only listed
 * objects are uploaded, checked and mended. It is asked on a worker, so it may read the disk.
 */
public interface Catalog {
  /** So many of the newest keep their local copies: two hours of an old log at the design load. */
  int NEWEST_KEPT = 4;

  /** The number that the next object will get. */
  long end();

  /**
   * Empty if the object is no longer needed.
   *
   * @throws RuntimeException if the list is closed or damaged; it is then asked again later
   */
  Optional<ObjectId> at(long number);

  /** Also empty if the list is closed, or damaged there. */
  default Optional<ObjectId> ifReadable(long number) {
    try {
      return at(number);
    } catch (RuntimeException unreadable) {
      return Optional.empty();
    }
  }

  default List<ObjectId> all() {
    return LongStream.range(0, end()).mapToObj(this::at).flatMap(Optional::stream).toList();
  }
}
