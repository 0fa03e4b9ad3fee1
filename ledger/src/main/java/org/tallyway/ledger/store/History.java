package org.tallyway.ledger.store;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.tallyway.ledgerapi.Mark;
import org.tallyway.ledgerapi.Seen;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/** The replicated record by which a shard tells whether a witness's mark lies in its own past. */
public final class History {
  /** The id of each era in which cold leaders write, and give no mark. One serves them all. */
  public static final long UNMARKED_ERA = Long.MIN_VALUE;

  /**
   * A mark from before so many is taken on trust. Only a leader that is warm, or has heard the
   * board and the watches, adds to them twice in a row.
   */
  private static final int ERAS_KEPT = 4096;

  /** No shard has made a mark beyond this, and facts and returns are numbered from it. */
  private static final long GREATEST_LEAP = Resumption.MAX_HEIGHT + Resumption.MAX_HEIGHT / 4;

  /** One leader's spell, which began with the first entry after {@code after}. */
  private record Era(long id, long after) {}

  private final LongSupplier appliedIndex;
  private final List<Era> eras = new ArrayList<>();
  private Roster roster = Roster.EMPTY;
  private boolean witnessed;
  private long generation;
  private long highestGenerationSeen;
  private boolean rolledBack;
  private boolean lacksReturns;
  private boolean unwritten;

  History(KeyValue store, LongSupplier appliedIndex) {
    this.appliedIndex = appliedIndex;
    byte[] stored = store.get(Keys.HISTORY.first());
    if (stored != null) {
      var _ = Decoder.parse(stored, this::read);
    }
    byte[] named = store.get(Keys.ROSTER.first());
    if (named != null) {
      roster = Decoder.parse(named, Roster::decode);
    }
  }

  public long generation() {
    return generation;
  }

  public boolean isRolledBack() {
    return rolledBack;
  }

  /** Whether a rollback may have lost returns that no person has recorded again. */
  public boolean mayLackReturns() {
    return lacksReturns;
  }

  public void doubtReturns(boolean doubted) {
    lacksReturns = doubted;
    unwritten = true;
  }

  /** Whether any watch has ever kept a mark. */
  public boolean isWitnessed() {
    return witnessed;
  }

  /** Empty until the shard has been witnessed under a later release than 0.2.0. */
  public Roster roster() {
    return roster;
  }

  /** Of the last entry applied. */
  public long index() {
    return appliedIndex.getAsLong();
  }

  /**
   * Stands for the entry being applied. Its own index may be higher, but nobody sees one between.
   */
  long nextIndex() {
    return index() + 1;
  }

  /** Whether somebody saw this very history, once it had that entry. */
  boolean hasSince(Seen seen, long entry) {
    return seen.generation() == generation && entry <= seen.index() && seen.index() <= index();
  }

  /** Whether no mark lies in the present era, or ever will. */
  public boolean isUnmarked() {
    return !eras.isEmpty() && eras.getLast().id() == UNMARKED_ERA;
  }

  /** Only for an entry of the present era. */
  public Mark markAt(long index) {
    return new Mark(generation, eras.getLast().id(), index);
  }

  /** A mark that no history of this generation covers. To judge it stops the shard. */
  public Mark beyond() {
    return new Mark(generation, 0, Decoder.MAX_NUMBER);
  }

  /** Whether all that had happened by the mark is known here, or is barred. */
  public boolean covers(Mark mark) {
    if (mark.generation() != generation) {
      // A replica of a lost history may share later eras with its group, but not its resumption.
      return mark.generation() < generation;
    }
    long end = appliedIndex.getAsLong();
    for (Era era : eras.reversed()) {
      if (era.id() == mark.era()) {
        return mark.index() <= end;
      }
      end = era.after();
    }
    return eras.size() == ERAS_KEPT && mark.index() <= end;
  }

  /** Whether {@link #judge} would change anything. */
  public boolean isNews(Mark mark) {
    return !covers(mark) && (!rolledBack || mark.generation() > highestGenerationSeen);
  }

  public void judge(Mark mark) {
    if (isNews(mark)) {
      rolledBack = true;
      highestGenerationSeen = Math.max(highestGenerationSeen, mark.generation());
      unwritten = true;
    }
  }

  public void beginEra(long id) {
    if (eras.size() == ERAS_KEPT) {
      eras.removeFirst();
    }
    eras.add(new Era(id, appliedIndex.getAsLong()));
    unwritten = true;
  }

  public void noteWitnessed() {
    witnessed = true;
    unwritten = true;
  }

  public void relyOn(Roster revised) {
    roster = revised;
    noteWitnessed();
  }

  /** The board's height keeps a generation from repeating once every watch has lost its mark. */
  void resume(long era, long boardHeight) {
    long wanted = Math.max(highestGenerationSeen + 1, boardHeight);
    generation = Math.max(generation + 1, Math.min(wanted, GREATEST_LEAP));
    rolledBack = false;
    beginEra(era);
  }

  void writeTo(Batch batch) {
    if (unwritten) {
      unwritten = false;
      var out = new Encoder().u8(Wire.VERSION);
      out.number(generation).number(highestGenerationSeen).bool(rolledBack);
      out.bool(witnessed);
      out.list(eras, (to, era) -> to.i64(era.id()).number(era.after()));
      out.bool(lacksReturns);
      batch.put(Keys.HISTORY.first(), out.toArray());
      batch.put(Keys.ROSTER.first(), roster.toBytes());
    }
  }

  private History read(Decoder in) {
    generation = in.number();
    highestGenerationSeen = in.number();
    rolledBack = in.bool();
    witnessed = in.bool();
    eras.addAll(in.list(ERAS_KEPT, from -> new Era(from.i64(), from.number())));
    lacksReturns = in.remaining() > 0 && in.bool();
    return this;
  }
}
