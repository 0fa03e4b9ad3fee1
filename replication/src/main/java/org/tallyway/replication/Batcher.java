package org.tallyway.replication;

import java.util.List;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Conveyor;
import org.tallyway.runtime.flow.Pace;

/**
 * Turns a stream of items into commands, each holding whatever has arrived. Unless it has a pace,
 * an item leaves at the end of the loop's turn, or as soon as the pipeline has room. Used on the
 * replica's loop only.
 *
 * @param <T> one caller's item
 * @param <R> what the machine returns for a command
 */
public final class Batcher<T, R> {
  /** How a role's items become a command, and learn its outcome. */
  public interface Codec<T, R> {
    /** About how many bytes the item adds to a command. The same every time it is asked. */
    int size(T item);

    byte[] encode(List<T> items);

    void complete(List<T> items, Outcome<R> outcome);
  }

  /**
   * @param commandBytes a command takes no further item once it is this large
   * @param commandsInFlight commands submitted and not yet complete
   * @param spacedInFlight the same, for commands that leave some time apart, as to a distant quorum
   * @param queuedBytes items waiting for room in the pipeline
   */
  public record Limits(
      int commandBytes, int commandsInFlight, int spacedInFlight, long queuedBytes) {
    public static final Limits DEFAULT = new Limits(1 << 20, 4, 32, 64L << 20);
  }

  private final Loop loop;
  private final Replica<R> replica;
  private final Limits limits;
  private final Codec<T, R> codec;
  private final Conveyor<T> conveyor;

  public Batcher(Loop loop, Replica<R> replica, Limits limits, Codec<T, R> codec) {
    this.loop = loop;
    this.replica = replica;
    this.limits = limits;
    this.codec = codec;
    conveyor =
        new Conveyor<T>(
                loop, codec::size, limits.commandBytes(), limits.commandsInFlight(), this::submit)
            .spacedUpTo(limits.spacedInFlight());
  }

  /** Has its commands keep a pace. */
  public Batcher<T, R> at(Pace pace) {
    conveyor.at(pace);
    return this;
  }

  /** Queues an item, or returns false, having done nothing, if the queue is full. */
  public boolean offer(T item) {
    if (conveyor.queuedWeight() >= limits.queuedBytes()) {
      return false;
    }
    conveyor.add(item);
    return true;
  }

  private void submit(List<T> items, Runnable returned) {
    // Completing in a task of its own lets the loop see whatever the role's code throws.
    replica
        .submit(codec.encode(items))
        .thenAccept(
            outcome ->
                loop.execute(
                    () -> {
                      codec.complete(items, outcome);
                      returned.run();
                    }));
  }
}
