package org.tallyway.client.board.marks;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.board.marks.MarkSubject.Topic;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.RosterRegister;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.Rpc;

/** The board's record of where a lane or a shard last changed its members. On one loop. */
public final class RosterMarks implements RosterRegister {
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final Bytes NO_NOTE = Bytes.wrap(new byte[0]);

  private final Loop loop;
  private final MarkSubject subject;
  private final MarkPoll reads;
  private final MarkPoll writes;
  private @Nullable CompletableFuture<Optional<Position>> reading;
  private long readsBegun;
  private Position offered = Position.NONE;

  /**
   * @param board the names of the board's nodes
   * @param role that of the group's nodes
   */
  public RosterMarks(Loop loop, Rpc rpc, Supplier<List<String>> board, Role role, int group) {
    this.loop = loop;
    subject = new MarkSubject(role == Role.LOG ? Topic.LANE_ROSTER : Topic.SHARD_ROSTER, group);
    reads = new MarkPoll(loop, rpc, board, subject);
    writes = new MarkPoll(loop, rpc, board, subject);
  }

  /**
   * What the board held at some moment after this call, or empty if it cannot be read in a few
   * seconds or a later read begins. A board that keeps no marks yet gives {@link Position#NONE}.
   */
  @Override
  public CompletableFuture<Optional<Position>> read() {
    var earlier = reading;
    var result = new CompletableFuture<Optional<Position>>();
    reading = result;
    long number = ++readsBegun;
    reads.read(held -> result.complete(Optional.of(positionOf(held))));
    loop.schedule(
        PATIENCE,
        () -> {
          if (number == readsBegun) {
            reads.close();
            result.complete(Optional.empty());
          }
        });
    if (earlier != null) {
      earlier.complete(Optional.empty());
    }
    return result;
  }

  /** Offers a position until the board has it or a later one, or says that it keeps no marks. */
  @Override
  public void record(Position position) {
    if (!writes.isBusy() || !position.equals(offered)) {
      offered = position;
      writes.offer(
          new GroupMark(subject, position.term(), position.index(), NO_NOTE), _ -> writes.close());
    }
  }

  private static Position positionOf(HeldMark held) {
    return held.mark()
        .map(mark -> new Position(Math.clamp(mark.epoch(), 0, Integer.MAX_VALUE), mark.serial()))
        .orElse(Position.NONE);
  }
}
