package org.tallyway.archive.serve;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.tallyway.archive.Archive;
import org.tallyway.archive.Prover;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.store.DamagedException;

/**
 * The archives that one node serves from, and the threads that read them. Reads never run on a
 * loop, and past a limit they are turned away, so serving cannot slow the node's own work.
 */
public final class Shelf {
  /** Each waiting request may hold a 16 MiB body, or a few MB of items once it is read. */
  private static final int MAX_REQUESTS = 256;

  private final int lanes;
  private final IntFunction<Optional<Archive>> archives;
  private final Executor readers;
  private final BiConsumer<Archive, DamagedException> onDamage;
  private final Semaphore room = new Semaphore(MAX_REQUESTS);

  /**
   * @param archives a lane's archive, if this node has it and may answer now; called on any thread
   * @param onDamage told, on any thread, when a read fails its checksum
   */
  public Shelf(
      int lanes,
      IntFunction<Optional<Archive>> archives,
      Executor readers,
      BiConsumer<Archive, DamagedException> onDamage) {
    this.lanes = lanes;
    this.archives = archives;
    this.readers = readers;
    this.onDamage = onDamage;
  }

  /** Refuses a lane that the deployment does not have. */
  int lane(long number) {
    require(number >= 0 && number < lanes, "'lane' must be from 0 to " + (lanes - 1) + ".");
    return (int) number;
  }

  int lanes() {
    return lanes;
  }

  Executor readers() {
    return readers;
  }

  boolean holds(int lane) {
    return archives.apply(lane).isPresent();
  }

  /** Runs a handler on a reader's thread. */
  Consumer<Exchange> reading(Consumer<Exchange> handler) {
    return exchange -> {
      if (!room.tryAcquire()) {
        throw new Problem(429, "overloaded", "Too many requests are waiting; try again shortly.");
      }
      readers.execute(
          () -> {
            try {
              exchange.guard(() -> handler.accept(exchange));
            } finally {
              room.release();
            }
          });
    };
  }

  /** Empty if the lane is not here, cannot give this now, or turns out to be damaged. */
  <T> Optional<T> prove(int lane, Function<Prover, Optional<T>> request) {
    return use(lane, archive -> archive.prove(request));
  }

  <T> Optional<T> use(int lane, Function<Archive, Optional<T>> read) {
    Optional<Archive> archive = archives.apply(lane);
    try {
      return archive.flatMap(read);
    } catch (DamagedException damage) {
      onDamage.accept(archive.orElseThrow(), damage);
      return Optional.empty();
    }
  }
}
