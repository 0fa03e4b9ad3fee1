package org.tallyway.ledger;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.board.marks.GroupMark;
import org.tallyway.client.board.marks.HeldMark;
import org.tallyway.client.board.marks.MarkPoll;
import org.tallyway.client.board.marks.MarkSubject;
import org.tallyway.ledger.store.ClaimStore;
import org.tallyway.ledger.store.History;
import org.tallyway.ledgerapi.Mark;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.Loop;

/**
 * A shard's mark on the board, which a leader reads first and then renews. It replaces only a mark
 * that it has read and that its own history covers. A board that keeps no marks yet renews the
 * lease by saying so, since one that is silent might hold any mark. Beside the block's mark are the
 * nodes' {@link BoardNotes}, which count once a block has said so. On the replica's loop.
 */
final class BoardRecord {
  private static final long PERIOD_NANOS = Duration.ofSeconds(1).toNanos();

  /** Longer than a flood can keep a mark waiting, while blocks come at their usual pace. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(5).toNanos();

  /** Nodes that answer and never take the mark may be liars, and the only ones within reach. */
  private static final long PATIENCE_IF_ANSWERED_NANOS = 2 * Lease.LENGTH.toNanos();

  private static final Comparator<MarkNote> LATER =
      Comparator.comparing(
          MarkNote::mark,
          Comparator.comparingLong(Mark::generation).thenComparingLong(Mark::index));

  private final Loop loop;
  private final MarkSubject subject;
  private final MarkPoll poll;
  private final BoardNotes notes;
  private final Lease lease;
  private final Stillness stillness;
  private final Supplier<ClaimStore> store;
  private final Runnable answered;

  /** Null until it has been read since the last {@link #forget}. */
  private @Nullable HeldMark held;

  private Optional<MarkNote> note = Optional.empty();
  private long linksCounted;
  private long askedAt;
  private long answeredAt;

  BoardRecord(
      Ledger.Shard shard,
      Ledger.World world,
      Lease lease,
      Supplier<ClaimStore> store,
      Runnable answered) {
    this.store = store;
    this.lease = lease;
    this.answered = answered;
    loop = world.loop();
    subject = new MarkSubject(MarkSubject.Topic.SHARD_PROGRESS, shard.number());
    stillness = new Stillness(loop);
    notes = new BoardNotes(shard, world, lease, stillness, this::heardNote);
    poll = new MarkPoll(loop, world.rpc(), world.board(), subject);
  }

  /** Call when another leader may have written, or may be about to. */
  void forget() {
    poll.close();
    notes.forget();
    held = null;
    note = Optional.empty();
    linksCounted = 0;
  }

  boolean isRead() {
    return held != null && (!notesCount() || notes.areRead());
  }

  /** A mark of the board's that this replica has yet to be judged by. */
  Optional<Mark> newsTo(History own) {
    Stream<Mark> voiding = Stream.of(own.beyond()).filter(_ -> voidsResumption(own));
    return Stream.concat(all().map(MarkNote::mark), voiding).filter(own::isNews).findFirst();
  }

  /**
   * Empty while another copy of the shard may be granting. Only for a shard that is rolled back. A
   * board that keeps no marks cannot tell.
   */
  OptionalLong stillSince() {
    if (keepsNoMarks()) {
      return OptionalLong.of(0);
    }
    return held == null ? OptionalLong.empty() : stillness.since(notesCount());
  }

  /** Call as a resumption is proposed. */
  void resuming() {
    stillness.resuming();
  }

  /** Whether the block's mark is from before the shard's last resumption. */
  private boolean lacksResumption(History own) {
    return note.filter(its -> its.mark().generation() < own.generation()).isPresent();
  }

  /** Unless that mark is the one that stood still, its writer may have granted past the bar. */
  private boolean voidsResumption(History own) {
    return held != null && lacksResumption(own) && !stillness.markStoodStill(held);
  }

  /** Whether the board shows that this replica holds every return that was ever confirmed. */
  boolean showsNoLostReturn(History own) {
    return note.filter(its -> its.mark().generation() == own.generation())
        .filter(its -> its.returns() == store.get().returns().lastNumber())
        .isPresent();
  }

  /** The number of the last change to returns that a block has counted, if that is known. */
  OptionalLong returnsCounted(History own) {
    if (keepsNoMarks()) {
      return OptionalLong.of(Long.MAX_VALUE);
    }
    return indexIn(own) == 0 ? OptionalLong.empty() : OptionalLong.of(note.orElseThrow().returns());
  }

  /** The head of the chain of orders in the last block. */
  Optional<Salvage.Counted> counted() {
    return note.filter(_ -> isRead()).flatMap(BoardRecord::countedBy);
  }

  /** The heads in the notes that come after that block. */
  List<Salvage.Counted> notedSince() {
    return notes
        .read()
        .filter(its -> note.stream().allMatch(inBlock -> LATER.compare(its, inBlock) > 0))
        .flatMap(its -> countedBy(its).stream())
        .distinct()
        .toList();
  }

  private static Optional<Salvage.Counted> countedBy(MarkNote note) {
    return note.orders().map(head -> new Salvage.Counted(note.mark(), head));
  }

  /** How many of this replica's own links the board has counted. */
  long linksCounted() {
    return linksCounted;
  }

  /** Whether the board has seen more than this replica holds. */
  boolean objects(History own) {
    return note.filter(its -> !own.covers(its.mark())).isPresent()
        || notes.object(own)
        || voidsResumption(own);
  }

  /**
   * How much of the present history the board has recorded, or zero. A mark from before a
   * resumption proves nothing, since it may be of a history that went on beside this one.
   */
  long indexIn(History own) {
    return note.map(MarkNote::mark)
        .filter(recorded -> recorded.generation() == own.generation())
        .filter(own::covers)
        .map(Mark::index)
        .orElse(0L);
  }

  /** Whether the board has recorded this entry, or has said that it records nothing. */
  boolean isUpTo(long index, History own) {
    return keepsNoMarks() || (indexIn(own) >= index && (!notesCount() || notes.barRivalsBy(index)));
  }

  /** How far the nodes' notes stand in for a watch, or zero. */
  long notedIndex() {
    return notesCount() ? notes.index() : 0;
  }

  /** How far most of the nodes have synced a note, or zero. */
  long notedByMostIndex() {
    return notesAreAwaited() ? notes.indexAtMost() : 0;
  }

  boolean mostTakeNotes() {
    return notesAreAwaited() && notes.areTakenByMost();
  }

  boolean takesNotes() {
    return notesCount() && notes.areTaken();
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
    return (notes.areSilentFor(PERIOD_NANOS) && poll.isBusy() && !poll.isAnswered(PERIOD_NANOS))
        || (isOutOfReach()
            && (!poll.isAnswered(PATIENCE_NANOS)
                || loop.nanoTime() - askedAt > PATIENCE_IF_ANSWERED_NANOS));
  }

  /** For a replica that does not lead. It looks each time, and answers for the last look. */
  boolean isWithinReach() {
    boolean reached = held != null && loop.nanoTime() - answeredAt < 2 * PERIOD_NANOS;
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
   * @param wantedIndex an entry for which somebody waits for a block, or zero
   * @param wantedOfNotes the same for the nodes' notes
   */
  void review(History own, Optional<Mark> sure, long wantedIndex, long wantedOfNotes) {
    reviewNotes(own, sure, Math.max(wantedIndex, wantedOfNotes));
    if (poll.isBusy()) {
      return;
    }
    long now = loop.nanoTime();
    boolean due = now - askedAt >= PERIOD_NANOS;
    if (held == null || (due && (!held.keepsMarks() || own.isRolledBack()))) {
      askedAt = now;
      poll.read(answer -> heard(answer, !answer.keepsMarks()));
    } else if (held.keepsMarks() && sure.isPresent() && mayReplace(own)) {
      long index = sure.get().index();
      if (index >= indexIn(own) && (due || indexIn(own) < Math.min(index, wantedIndex))) {
        offer(held.mark().map(GroupMark::serial).orElse(0L) + 1, sure.get());
      }
    }
  }

  void reviewNotes(History own, Optional<Mark> sure, long wantedIndex) {
    if (held == null) {
      // A read waits for the board's leader, which may have been lost with the shard's.
      notes.review(
          own, sure, this::noteForNodes, wantedIndex, BoardNotes.Replacing.OF_THIS_GENERATION);
    } else if (held.keepsMarks()) {
      notes.review(
          own,
          sure,
          this::noteForNodes,
          wantedIndex,
          lacksResumption(own) ? BoardNotes.Replacing.ALSO_THE_STILL : BoardNotes.Replacing.ANY);
    }
  }

  /** A resumption takes the notes first, so that a block with it shows every rival shut out. */
  private boolean mayReplace(History own) {
    return note.stream().allMatch(its -> own.covers(its.mark()))
        && !(lacksResumption(own) && notesCount() && !notes.barRivalsBy(1));
  }

  private void offer(long serial, Mark next) {
    askedAt = loop.nanoTime();
    MarkNote written = noteOf(next, notesCount() || notes.index() > 0);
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

  private MarkNote noteForNodes(Mark mark) {
    return noteOf(mark, notesAreAwaited());
  }

  private MarkNote noteOf(Mark mark, boolean notesCount) {
    ClaimStore own = store.get();
    return new MarkNote(
        mark, own.returns().lastNumber(), Optional.of(own.orders().head()), notesCount);
  }

  /** Whether a cold shard would wait for the notes. They repeat what the block says of that. */
  private boolean notesAreAwaited() {
    return held == null ? notes.read().anyMatch(MarkNote::notesCount) : notesCount();
  }

  private boolean notesCount() {
    return note.isPresent() && note.get().notesCount();
  }

  private Stream<MarkNote> all() {
    return Stream.concat(note.stream(), notes.read());
  }

  private void heardNote() {
    if (notesCount() && !lacksResumption(store.get().history())) {
      notes.lastOfferTaken().ifPresent(offeredAt -> lease.extend(offeredAt, Lease.LENGTH));
    }
    answered.run();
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
    stillness.sawMark(answer, askedAt);
    note = answer.mark().map(recorded -> Decoder.parse(recorded.note().array(), MarkNote::decode));
  }
}
