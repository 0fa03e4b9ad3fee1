package org.tallyway.objects;

import java.util.Optional;
import org.tallyway.runtime.store.ObjectId;

/** A position in a catalog, which outlives the process. One worker at a time moves it. */
final class Walk {
  /** An object, and where its catalog lists it. */
  record Stop(Walk walk, long number, ObjectId id) {
    boolean isRecent() {
      return number >= walk.end - Catalog.NEWEST_KEPT;
    }

    /** An owner may give an object up. One whose list cannot be read now has not. */
    boolean isStillListed() {
      try {
        return !walk.ended && walk.catalog.at(number).equals(Optional.of(id));
      } catch (RuntimeException unreadable) {
        return true;
      }
    }
  }

  final Catalog catalog;
  private final String name;
  private final Progress progress;
  private volatile boolean begun;
  private volatile long position;
  private volatile long end;
  private volatile long walkedBefore;
  private volatile boolean ended;

  Walk(String name, Catalog catalog, Progress progress) {
    this.name = name;
    this.catalog = catalog;
    this.progress = progress;
  }

  /** The next object, unless there is none or the catalog cannot be read now. */
  Optional<Stop> peek() {
    try {
      if (!begun) {
        position = progress.position(name, catalog);
      }
      end = catalog.end();
      begun = true;
      for (long number = position; number < end; position = ++number) {
        Optional<ObjectId> id = catalog.at(number);
        if (id.isPresent()) {
          return Optional.of(new Stop(this, number, id.get()));
        }
      }
      return Optional.empty();
    } catch (RuntimeException unreadable) {
      return Optional.empty();
    }
  }

  /**
   * @param lasting false while failures behind it are known only in memory
   */
  void moveTo(long number, boolean lasting) {
    position = number;
    if (!lasting) {
      return;
    }
    try {
      progress.note(name, catalog, number);
    } catch (RuntimeException unreadable) {
      // The older note stands, which only repeats some work after a restart.
    }
  }

  /** As {@link #peek}, after skipping to the newest objects. */
  Optional<Stop> peekRecent() {
    var _ = peek();
    position = Math.max(position, end - Catalog.NEWEST_KEPT);
    return peek();
  }

  /** Goes back to the start. */
  void repeat() {
    walkedBefore = position;
    moveTo(0, true);
  }

  long position() {
    return position;
  }

  Optional<Stop> stopAt(long number) {
    return catalog.ifReadable(number).map(id -> new Stop(this, number, id));
  }

  /** Whether it has ever been past that object. */
  boolean hasPassed(Stop stop) {
    return catalog.equals(stop.walk().catalog) && Math.max(position, walkedBefore) > stop.number();
  }

  /** How many objects lay ahead at the last look, or 1 before the first. Any thread. */
  long remaining() {
    return begun ? Math.max(0, end - position) : 1;
  }

  /** Another catalog has taken this one's place. Any thread. */
  void end() {
    ended = true;
  }
}
