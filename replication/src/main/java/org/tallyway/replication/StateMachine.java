package org.tallyway.replication;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.tallyway.runtime.store.DamagedException;

/**
 * Deterministic state that keeps its own files in one directory. It needs no write-ahead log: after
 * a crash it opens at some earlier command, and the replica applies the rest again.
 *
 * <p>Every method is called on the replica's loop. Futures may complete on any thread. A method
 * throws {@link DamagedException}, or fails its future with it, to be repaired from a peer; any
 * other failure halts the process.
 *
 * @param <R> what a command returns to its submitter
 */
public interface StateMachine<R> extends AutoCloseable {
  /**
   * The index of the last command in the state, or 0 if it is new. Read once, straight after
   * opening: the state must be exactly what the commands up to this index produce.
   */
  long appliedIndex();

  /**
   * Begins to read what applying a committed command will need, so that {@link #apply} waits for no
   * disk. The command is applied once the future has ended, in whatever way. This may be called
   * several times, and before earlier commands are applied, so it must change no state.
   */
  default CompletableFuture<?> prepare(byte[] command) {
    return CompletableFuture.completedFuture(null);
  }

  /**
   * Throws an {@code InvalidException} unless {@link #apply} can read the command. The leader asks
   * before it appends one, since a command that halts it would halt every replica, at every start.
   */
  default void check(byte[] command) {}

  /** Applies a committed command. Indexes rise, with gaps. Must not block or change the array. */
  R apply(long index, byte[] command);

  /**
   * Makes every command applied so far durable, in the background. Once the future completes, the
   * machine must never again open at a lower index. One persist or export runs at a time.
   */
  CompletableFuture<Void> persist();

  /**
   * Fills {@code target}, an empty directory on the same file system, with files that {@link
   * Factory#open} accepts and that hold at least every command applied so far. Hard links are best.
   * The files may be nested. A linked file may keep growing, if opening drops the extra tail.
   */
  CompletableFuture<Void> export(Path target);

  /**
   * Fetches what belongs to the state and lies outside its directory, after that has been copied
   * from a peer. Commands are applied meanwhile, but the replica neither serves nor counts towards
   * a quorum. It is called at each opening until it has once completed.
   */
  default CompletableFuture<Void> fetchRest() {
    return CompletableFuture.completedFuture(null);
  }

  /**
   * Says that the machine is about to be closed without a persist. One that has been holding back a
   * persist or export must now let it end.
   */
  default void abandon() {}

  /** Releases the files, without having to persist. No persist or export is running. */
  @Override
  void close();

  /** Opens a role's machine: at start, and again whenever a peer's files have replaced its own. */
  @FunctionalInterface
  interface Factory<R> {
    /**
     * Opens the state in {@code directory}, which exists and is empty for a new machine.
     *
     * @throws DamagedException if the files fail their checks
     */
    StateMachine<R> open(Path directory);

    /**
     * May begin the slow part of the first {@link #open} on another thread. Meanwhile the replica
     * reads its log and holds its roll call. It opens the machine once this ends, even by failing.
     */
    default CompletableFuture<?> prepare(Path directory) {
      return CompletableFuture.completedFuture(null);
    }
  }
}
