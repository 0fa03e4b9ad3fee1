package org.tallyway.archive.serve;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import org.tallyway.archive.Archive;
import org.tallyway.archive.pack.ColdRead;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.store.DamagedException;

/** The archives that one node serves from. */
public final class Shelf {
  private final IntSupplier lanes;
  private final IntFunction<Optional<Archive>> archives;

  private final BiConsumer<Archive, DamagedException> onDamage;

  /**
   * @param archives a lane's archive, if this node has it and may answer now; called on any thread
   * @param onDamage told, on any thread, when a read fails its checksum
   */
  public Shelf(
      IntSupplier lanes,
      IntFunction<Optional<Archive>> archives,
      BiConsumer<Archive, DamagedException> onDamage) {
    this.lanes = lanes;
    this.archives = archives;

    this.onDamage = onDamage;
  }

  /** Refuses a lane that the deployment does not have. */
  int lane(long number) {
    return lane(number, lanes());
  }

  static int lane(long number, int lanes) {
    require(number >= 0 && number < lanes, "'lane' must be from 0 to " + (lanes - 1) + ".");
    return (int) number;
  }

  int lanes() {
    return lanes.getAsInt();
  }

  boolean holds(int lane) {
    return archives.apply(lane).isPresent();
  }

  /** Empty if the lane is not here, cannot give this now, or turns out to be damaged. */
  <T> Optional<T> use(int lane, Function<Archive, Optional<T>> read) {
    Optional<Archive> archive = archives.apply(lane);
    try {
      return archive.flatMap(read);
    } catch (DamagedException damage) {
      onDamage.accept(archive.orElseThrow(), damage);
      return Optional.empty();
    }
  }

  /** The same for a read of entries. It is also empty if no store gives those now. */
  <T> CompletableFuture<Optional<T>> fetching(
      int lane, Function<Archive, Optional<T>> read, Exchange exchange, Executor readers) {
    return (exchange.requester().known() ? ColdRead.OWN : ColdRead.PUBLIC)
        .run(() -> use(lane, read), readers);
  }
}
