package org.tallyway.ledger;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.board.marks.GroupMark;
import org.tallyway.client.board.marks.HeldMark;
import org.tallyway.client.board.marks.MarkPoll;
import org.tallyway.client.board.marks.MarkSubject;
import org.tallyway.ledger.store.ClaimStore;
import org.tallyway.ledger.store.History;
import org.tallyway.ledger.store.OrderLink.Head;
import org.tallyway.ledgerapi.Mark;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.Loop;

/**
 * A shard's mark on the board, which a leader reads first and then renews. It replaces only a mark
 * that it has read and that its own history covers. A board that keeps no marks yet renews the
 * lease by saying so, since one that is silent might hold any mark. On the replica's loop.
 */
final class BoardRecord {
  private static final long PERIOD_NANOS = Duration.ofSeconds(1).toNanos();

  /** Longer than a flood can keep a mark waiting, while blocks come at their usual pace. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(5).toNanos();

  /** Nodes that answer and never take the mark may be liars, and the only ones within reach. */
  private static final long PATIENCE_IF_ANSWERED_NANOS = 2 * Lease.LENGTH.toNanos();

  /**
   * What a shard writes in its mark.
   *
   * @param returns the number of the last change to its returns, as of the mark or later
   * @param orders the head of its chain of orders, as of the same time. Release 0.4.0 wrote none.
   */
  private record Note(Mark mark, long returns, Optional<Head> orders) implements Wire {
    static Note decode(Decoder in) {
      return new Note(
          Mark.decode(in),
          in.number(),
          in.remaining() > 0 ? Optional.of(Head.decode(in)) : Optional.empty());
    }

    @Override
    public void encode(Encoder out) {
      out.put(mark).number(returns);
      orders.ifPresent(out::put);
    }
  }

  private final Loop loop;
  private final MarkSubject subject;
  private final MarkPoll poll;
  private final Lease lease;
  private final Supplier<ClaimStore> store;
  private final Runnable answered;

  /** Null until it has been read since the last {@link #forget}. */
  private @Nullable HeldMark held;

  private Optional<Note> note = Optional.empty();
  private long linksCounted;
  private long askedAt;
  private long answeredAt;

  BoardRecord(
      int shard, Ledger.World world, Lease lease, Supplier<ClaimStore> store, Runnable answered) {
    this.store = store;
    this.lease = lease;
    this.answered = answered;
    loop = world.loop();
    subject = new MarkSubject(MarkSubject.Topic.SHARD_PROGRESS, shard);
    poll = new MarkPoll(loop, world.rpc(), world.board(), subject);
  }

  /** Call when another leader may have written, or may be about to. */
  void forget() {
    poll.close();
    held = null;
    note = Optional.empty();
    linksCounted = 0;
  }

  boolean isRead() {
    return held != null;
  }

  Optional<Mark> mark() {
    return note.map(Note::mark);
  }

  /** Whether the board shows that this replica holds every return that was ever confirmed. */
  boolean showsNoLostReturn(History own) {
    return note.filter(its -> its.mark().generation() == own.generation())
        .filter(its -> its.returns() == store.get().returns().lastNumber())
        .isPresent();
  }

  Optional<Salvage.Counted> counted() {
    return note.flatMap(its -> its.orders().map(head -> new Salvage.Counted(its.mark(), head)));
  }

  /** How many of this replica's own links the board has counted. */
  long linksCounted() {
    return linksCounted;
  }

  /** Whether the board has seen more than this replica holds. */
  boolean objects(History own) {
    return mark().filter(recorded -> !own.covers(recorded)).isPresent();
  }

  /**
   * How much of the present history the board has recorded, or zero. A mark from before a
   * resumption proves nothing, since it may be of a history that went on beside this one.
   */
  long indexIn(History own) {
    return mark()
        .filter(recorded -> recorded.generation() == own.generation())
        .filter(own::covers)
        .map(Mark::index)
        .orElse(0L);
  }

  /** Whether the board has recorded this entry, or has said that it records nothing. */
  boolean isUpTo(long index, History own) {
    return keepsNoMarks() || indexIn(own) >= index;
  }

  boolean keepsNoMarks() {
    return held != null && !held.keepsMarks();
  }

  /** Whether a mark that was offered now would soon be recorded. */
  boolean isRecording() {
    return held != null && held.keepsMarks() && !isOutOfReach();
  }

  boolean isOutOfReach() {
    return poll.isBusy() && loop.nanoTime() - askedAt > PATIENCE_NANOS;
  }

  /** Whether another replica might fare better. A board that is only slow is so for them all. */
  boolean seemsCutOff() {
    return isOutOfReach()
        && (!poll.isAnswered(PATIENCE_NANOS)
            || loop.nanoTime() - askedAt > PATIENCE_IF_ANSWERED_NANOS);
  }

  /** For a replica that does not lead. It looks each time, and answers for the last look. */
  boolean isWithinReach() {
    boolean reached = isRead() && loop.nanoTime() - answeredAt < 2 * PERIOD_NANOS;
    if (!poll.isBusy()) {
      askedAt = loop.nanoTime();
      poll.read(this::keep);
    }
    return reached;
  }

  /**
   * Call it often on a leader.
   *
   * @param sure the latest mark that may be given out, if any may
   * @param wantedIndex an entry for which somebody waits for the board, or zero
   */
  void review(History own, Optional<Mark> sure, long wantedIndex) {
    if (poll.isBusy() || objects(own)) {
      return;
    }
    long now = loop.nanoTime();
    boolean due = now - askedAt >= PERIOD_NANOS;
    if (held == null || (due && !held.keepsMarks())) {
      askedAt = now;
      poll.read(answer -> heard(answer, !answer.keepsMarks()));
    } else if (held.keepsMarks() && sure.isPresent()) {
      long index = sure.get().index();
      if (index >= indexIn(own) && (due || indexIn(own) < Math.min(index, wantedIndex))) {
        offer(held.mark().map(GroupMark::serial).orElse(0L) + 1, sure.get());
      }
    }
  }

  private void offer(long serial, Mark next) {
    askedAt = loop.nanoTime();
    ClaimStore own = store.get();
    var written = new Note(next, own.returns().lastNumber(), Optional.of(own.orders().head()));
    var offered = new GroupMark(subject, 0, serial, Bytes.wrap(written.toBytes()));
    poll.offer(
        offered,
        answer -> {
          if (answer.keepsMarks()) {
            boolean taken = answer.mark().equals(Optional.of(offered));
            linksCounted = taken ? written.orders().orElseThrow().last().number() : linksCounted;
            heard(answer, taken);
          } else {
            // Only a read is sure to be current.
            forget();
          }
        });
  }

  private void heard(HeldMark answer, boolean renews) {
    keep(answer);
    if (renews) {
      lease.extend(askedAt, Lease.LENGTH);
    }
    answered.run();
  }

  private void keep(HeldMark answer) {
    answeredAt = loop.nanoTime();
    held = answer;
    note = answer.mark().map(recorded -> Decoder.parse(recorded.note().array(), Note::decode));
  }
}
