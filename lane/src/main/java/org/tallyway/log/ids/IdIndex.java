package org.tallyway.log.ids;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.tallyway.protocol.window.Windows;

/**
 * Knows which ids have a slot or are barred. Used on the replica's loop.
 *
 * <p>The front threads look an id up on disk, and its command says below which slot they found
 * nothing. That leaves only the newest ids to check here, and those are in memory. A follower gets
 * the same command, so it reads no disk either. A bar takes no slot, and counts as being at the
 * slot that was next. If those are too many for memory, {@link #prepare} reads the rest.
 */
public final class IdIndex {
  /**
   * The ids taken from {@code firstSlot} up to the next generation's.
   *
   * @param barsBefore how many ids the earlier generations barred
   */
  private record Generation(long firstSlot, long barsBefore, IdList ids) {}

  /** A command's look-up is seldom older than this, and then its ids are read from the store. */
  private static final long OLDEST_LOOK_UP_SLOTS = 32L * Windows.SIZE;

  /** Keeps a simulation's tiny generations from having every command looked up twice. */
  private static final int LEAST_RUN = 1024;

  private final StoredIds stored;
  private final int generationSize;
  private final ArrayDeque<Generation> generations = new ArrayDeque<>();

  private final IdRing newest;
  private long bars;

  /** Where the last few runs of ids began, each run as long as a generation. */
  private final ArrayDeque<Moment> runStarts =
      new ArrayDeque<>(List.of(Moment.FIRST, Moment.FIRST, Moment.FIRST));

  /** Each holds until its id is claimed, since nothing else changes an id's state. */
  private final Map<IdKey, CompletableFuture<Optional<IdState>>> prepared = new HashMap<>();

  private int inRun;

  /** {@code generationSize} is a power of two. At least that many ids stay in memory. */
  public IdIndex(StoredIds stored, int generationSize) {
    this(stored, generationSize, RecentIds.none(stored.completeBelow()));
  }

  /** Goes on from what {@link #recent} gave at the point where the store opened. */
  public IdIndex(StoredIds stored, int generationSize, RecentIds recent) {
    this.stored = stored;
    this.generationSize = generationSize;
    newest = new IdRing(Math.min(generationSize, RecentIds.MAX_COUNT), recent.firstSlot());
    generations.add(new Generation(recent.firstSlot(), 0, new IdList(generationSize)));
    recent.ids().forEach(id -> remember(id, stored.completeBelow()));
  }

  /** The ids to keep with a durable point, whose next slot is given. */
  public RecentIds recent(long nextSlot) {
    return newest.since(nextSlot - OLDEST_LOOK_UP_SLOTS, nextSlot);
  }

  /** Makes {@link #claim} quicker for these ids, by fetching their memory all at once. */
  public void expect(List<IdKey> ids) {
    generations.forEach(generation -> generation.ids().expect(ids));
  }

  /**
   * Reads what {@link #claim} will need for these ids, if memory lacks it.
   *
   * @param disk threads that may wait for the disk
   */
  public CompletableFuture<?> prepare(List<IdKey> ids, long absentBelow, Executor disk) {
    if (isRememberedFrom(absentBelow) || !stored.needsDiskFrom(absentBelow)) {
      return CompletableFuture.completedFuture(null);
    }
    long remembered = generations.getFirst().firstSlot();
    List<IdKey> asked = ids.stream().filter(id -> !remembers(id)).toList();
    var states =
        CompletableFuture.completedFuture(asked)
            .thenComposeAsync(_ -> stored.statesSince(asked, absentBelow, remembered), disk);
    var each = new CompletableFuture<?>[asked.size()];
    for (int i = 0; i < each.length; i++) {
      int position = i;
      each[i] =
          prepared.computeIfAbsent(
              asked.get(i), _ -> states.thenApply(found -> found.map(all -> all.get(position))));
    }
    return CompletableFuture.allOf(each);
  }

  /** Drops what was prepared and not used. Call it after each command. */
  public void endCommand() {
    if (!prepared.isEmpty()) {
      prepared.clear();
    }
  }

  /** A forgotten bar may be at the very slot where memory begins. */
  private boolean isRememberedFrom(long slot) {
    return slot > generations.getFirst().firstSlot();
  }

  private boolean remembers(IdKey id) {
    for (Generation generation : generations) {
      if (generation.ids().get(id) != null) {
        return true;
      }
    }
    return false;
  }

  /**
   * Gives the id this slot, unless it has one or is barred.
   *
   * @param absentBelow the id is known to have no slot or bar below this one
   */
  public boolean claim(IdKey id, long slot, long absentBelow) {
    Optional<IdState> read =
        Optional.ofNullable(prepared.remove(id)).flatMap(its -> its.getNow(Optional.empty()));
    if (remembers(id)) {
      return false;
    }
    IdState state =
        isRememberedFrom(absentBelow)
            ? IdState.Unplaced.FREE
            : read.orElseGet(
                () -> stored.stateSince(id, absentBelow, generations.getFirst().firstSlot()));
    // After a crash the store may have a bar already. Later commands look for it only in memory.
    if (state == IdState.Unplaced.FREE || state == IdState.Unplaced.BARRED) {
      remember(id, slot);
    }
    return state == IdState.Unplaced.FREE;
  }

  private void remember(IdKey id, long slot) {
    if (generations.getLast().ids().isFull()) {
      generations.add(new Generation(slot, bars, emptyTable()));
    }
    generations.getLast().ids().add(id.high(), id.low(), 0, 0, 0);
    newest.add(id, slot);
    countInRun(slot);
  }

  private void countInRun(long slot) {
    if (++inRun == Math.max(generationSize, LEAST_RUN)) {
      inRun = 0;
      runStarts.remove();
      runStarts.add(new Moment(slot, bars));
      stored.freshFrom = runStarts.getFirst();
    }
  }

  /**
   * Bars the id, on the same terms. Each id that it bars must then be given to {@link
   * StoredIds#bar}.
   */
  public boolean bar(IdKey id, long nextSlot, long absentBelow) {
    boolean barred = claim(id, nextSlot, absentBelow);
    bars += barred ? 1 : 0;
    return barred;
  }

  /**
   * Counts marks as bars, since they fill volumes too. They must then be given to {@link
   * StoredIds#mark}. None is looked up or remembered: no decision can claim one, and they would
   * crowd out the {@link RecentIds}, by which a lane that has lost its index still seals.
   */
  public void mark(List<IdKey> marks, long nextSlot) {
    for (int i = 0; i < marks.size(); i++) {
      countInRun(nextSlot);
      bars++;
    }
  }

  /** Forgets old generations that are wholly on disk, and reuses the memory of one. */
  private IdList emptyTable() {
    IdList spare = null;
    while (generations.size() > 1) {
      Generation oldest = generations.removeFirst();
      Generation next = generations.getFirst();
      if (next.firstSlot() > stored.completeBelow() || next.barsBefore() > stored.barsWritten()) {
        generations.addFirst(oldest);
        break;
      }
      spare = oldest.ids();
    }
    if (spare == null) {
      return new IdList(generationSize);
    }
    spare.clear();
    return spare;
  }
}
