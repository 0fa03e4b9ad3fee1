package org.tallyway.log.store;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.archive.Archive;
import org.tallyway.archive.Salvage;
import org.tallyway.archive.store.Scrubber;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.store.Stored;
import org.tallyway.log.book.AmountKeys;
import org.tallyway.log.book.Book;
import org.tallyway.log.book.HandlingPacker;
import org.tallyway.log.book.PackedHandlings;
import org.tallyway.log.book.StoredBook;
import org.tallyway.log.book.StoredHandlings;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.ids.IdWorld;
import org.tallyway.log.ids.InheritedIds;
import org.tallyway.log.ids.StoredIds;
import org.tallyway.log.journal.Event;
import org.tallyway.log.journal.IndexExport;
import org.tallyway.log.journal.IndexMark;
import org.tallyway.log.journal.Journal;
import org.tallyway.objects.StoredObjects;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.Directory;
import org.tallyway.runtime.store.KeyValue;

/**
 * One replica's archive, id index and journal. The replica's loop adds to it without waiting, and
 * other threads read it through {@link #read}.
 *
 * <p>The archive's durable point is the lane's. The index and the journal are synced before each.
 * Whatever they hold beyond one is ignored until it has been written again.
 */
public final class LaneStore {
  /** The subdirectories of a lane's state. */
  public static final String ARCHIVE = "archive";

  public static final String IDS = "ids";
  public static final String FINGERPRINTS = "fingerprints";
  public static final String JOURNAL = "journal";

  /** Decisions go to the writers in lots of this many, so that no command has to wake a thread. */
  private static final int LOT = 512;

  /** Decisions that may wait for the writers. Beyond this the loop waits too. */
  private static final int MAX_UNWRITTEN = 1 << 19;

  /**
   * The store's threads. The first two run their tasks one at a time, in order.
   *
   * @param sealers two threads, so that a sync never delays a seal
   * @param fetchers several threads, which read accounts' counts ahead of the loop
   * @param rebuilder exports or rebuilds the index, which may take hours
   */
  public record Writers(
      Executor index, Executor archive, Executor sealers, Executor fetchers, Executor rebuilder) {}

  private final Archive archive;
  private final StoredObjects objects;
  private final Salvage.IndexPlace indexPlace;
  private final GuardedIndex index;
  private final Journalling journalling;
  private final Bytes openingMarker;
  private final Bookkeeper bookkeeper;
  private final AmountKeys amountKeys = new AmountKeys();
  private final RecentBatches recent = new RecentBatches();
  private final Pipeline pipeline;
  private final Executor fetchers;
  private final StoredIds ids;
  private final InheritedIds inherited;
  private final StoredHandlings handlings;
  private final HandlingPacker packer;

  /** Used by the index's writer alone. Absent only in a store that was impaired as it opened. */
  private final Optional<Book> book;

  private final AtomicInteger unwrittenBarrings = new AtomicInteger();
  private final Semaphore room = new Semaphore(MAX_UNWRITTEN);
  private final AtomicReferenceArray<@Nullable Seal> recentSeals =
      new AtomicReferenceArray<>(LaneStatus.MAX_OPEN_WINDOWS);
  private volatile Runnable onSeal = () -> {};

  private List<Run> lot = new ArrayList<>();
  private int lotSize;
  private boolean keepsJournal;
  private long openWindow;
  private long nextSlot;
  private long indexedWindow = -1;

  /**
   * Opens the index and the archive. Without a usable index, the store is impaired from the start.
   *
   * @param openArchive is given the archive's background executor
   */
  public LaneStore(
      Salvage.IndexPlace indexPlace,
      IdWorld idWorld,
      Directory journalFiles,
      Function<Executor, Archive> openArchive,
      Function<Archive, Bookkeeper> bookkeepers,
      Writers writers) {
    pipeline = new Pipeline(writers.index(), writers.archive());
    fetchers = writers.fetchers();
    archive = openArchive.apply(pipeline.whileOpen(writers.sealers()));
    this.indexPlace = indexPlace;
    objects = idWorld.objects();
    index = GuardedIndex.open(indexPlace::open);
    openWindow = archive.openWindow();
    nextSlot = archive.nextSlot();
    archive.lastResort().seekFirst();
    SavedMarker saved = SavedMarker.parse(archive.marker());
    ids = new StoredIds(index, idWorld, new IdsGuard(pipeline), nextSlot);
    var packed = new PackedHandlings(ids);
    handlings = new StoredHandlings(index, packed);
    packer = new HandlingPacker(index, packed, idWorld, new IdsGuard(pipeline));
    book =
        orCondemnIndex(
            () -> {
              requireIndexAsNewAsArchive();
              ids.open(saved.index().ids());
              return new Book(index, amountKeys);
            });
    book.ifPresent(its -> its.showLossesTo(archive::writeOff));
    inherited =
        orCondemnIndex(() -> new InheritedIds(index)).orElseGet(() -> InheritedIds.lost(index));
    bookkeeper = bookkeepers.apply(archive);
    keepsJournal = saved.index().journal().size() > 0;
    openingMarker = saved.machine();
    journalling =
        new Journalling(
            journalFiles,
            saved.index(),
            openWindow,
            nextSlot,
            index,
            ids,
            pipeline,
            writers.rebuilder());
  }

  private <T> Optional<T> orCondemnIndex(Supplier<T> opening) {
    try {
      return Optional.of(opening.get());
    } catch (DamagedException damage) {
      if (!pipeline.isImpaired()) {
        index.condemn(damage);
        ids.condemn();
        pipeline.impair(damage);
      }
      return Optional.empty();
    }
  }

  /**
   * RocksDB opens without complaint at an earlier flush if the end of its manifest is lost, and
   * empty if its directory is. The lane would then give an id a second slot.
   */
  private void requireIndexAsNewAsArchive() {
    boolean noIds = ids.isEmpty();
    byte[] flushed = index.get(IndexKeys.FLUSHED);
    boolean current =
        flushed == null
            ? (archive.subjects() == 0 && archive.used() == 0) || !noIds
            : ByteBuffer.wrap(flushed).getLong() >= nextSlot;
    if (!current) {
      throw new DamagedException("The id index is older than the archive.");
    }
  }

  /** The same for bars, which move no slot on. Only an index that has passed both is exported. */
  public void requireBarrings(long count) {
    var _ =
        orCondemnIndex(
            () -> {
              if (ids.lastBarring() < count) {
                throw new DamagedException("The id index lacks ids that were barred.");
              }
              return count;
            });
    journalling.start();
    packer.packBelow(keepsJournal ? nextSlot : 0);
  }

  /** The listeners run on any thread. Damage stops the writers; a flaw has only failed a read. */
  public void listen(
      Runnable sealListener, Consumer<String> damageListener, Consumer<String> flawListener) {
    onSeal = sealListener;
    pipeline.listen(damageListener, flawListener);
  }

  /** Whether a writer has met damage in an index, so that the store can only seal. Any thread. */
  public boolean isImpaired() {
    return pipeline.isImpaired();
  }

  /** From now on, an impaired store reports its damage and stops sealing. Any thread. */
  public void giveUpIfImpaired() {
    pipeline.spare();
  }

  /** Gives up without a report, which could be taken for one about the next store. */
  public void abandon() {
    pipeline.listen(_ -> {}, _ -> {});
    archive.abandon();
    pipeline.spare();
  }

  /** See {@link KeyValue#setDamageAside}. */
  public void setDamageAside() {
    index.setDamageAside();
    archive.setDamageAside();
  }

  /** Whether an index has a part that cannot be read, and works all the same. */
  public boolean hasDamageAside() {
    return index.hasDamageAside() || archive.hasDamageAside();
  }

  /** Whether the store is impaired, and setting its index's damage aside cannot help or has not. */
  public boolean needsNewIndex() {
    return isImpaired() && (index.isLost() || index.hasDamageAside());
  }

  /**
   * Replaces such an index by one that is rebuilt as of the durable point, for the next store to
   * open. This one goes on sealing and proving meanwhile. The old index is kept unless the journal
   * is whole.
   *
   * @param news what a booked command does to the book
   * @return whether it was replaced; nothing if a rebuild is under way
   */
  public Optional<CompletableFuture<Boolean>> rebuildIndex(BiConsumer<Event.Booked, Book> news) {
    return journalling.rebuild(indexPlace, amountKeys, news);
  }

  /** Those of the lane, once its machine has opened them. */
  public AmountKeys amountKeys() {
    return amountKeys;
  }

  /** Read it inside {@link #read}. */
  public Journal journal() {
    return journalling.journal;
  }

  /** The streams that have the same records at the same positions on every replica. */
  public List<SegmentedFile> history() {
    return Stream.concat(archive.history().stream(), journal().files().stream()).toList();
  }

  /** The streams of the index's export, once it is whole. */
  public List<SegmentedFile> indexExport() {
    return journalling.exportFiles();
  }

  /** Replaces a damaged export, in the background. */
  public void exportIndexAgain() {
    journalling.exportAgain();
  }

  /**
   * Reads every record of the journal in a lane's state that is not open.
   *
   * @throws DamagedException at the first bad one
   */
  public static void checkJournal(byte[] archiveMarker, Directory files) {
    try (var journal = new Journal(files, SavedMarker.parse(archiveMarker).index().journal(), 0);
        var export = new IndexExport(files)) {
      new Scrubber(Stored.filesOf(List.of(journal, export))).check(Long.MAX_VALUE);
    }
  }

  public StoredObjects objects() {
    return objects;
  }

  public Archive archive() {
    return archive;
  }

  public StoredIds ids() {
    return ids;
  }

  public InheritedIds inherited() {
    return inherited;
  }

  public RecentBatches recent() {
    return recent;
  }

  public StoredHandlings handlings() {
    return handlings;
  }

  /** What was given to {@link #persist} at the point where the store opened, unless it is new. */
  public Optional<byte[]> marker() {
    return Optional.of(openingMarker.array()).filter(marker -> marker.length > 0);
  }

  /** Completes once {@link #nextOrdinal} needs no disk for these tags. Any thread. */
  public CompletableFuture<?> fetchCounts(List<Hash> tags) {
    return archive.ordinals().fetch(tags, fetchers);
  }

  public Executor fetchers() {
    return fetchers;
  }

  public long nextOrdinal(long window, Hash tag, Hash commitment) {
    return bookkeeper.ordinal(window, tag, commitment);
  }

  public void add(Run run) {
    lot.add(run);
    recent.placed(run);
    nextSlot = run.firstSlot() + run.size();
    lotSize += run.size();
    if (lotSize >= LOT) {
      writeLot();
    }
  }

  /** Ask on the replica's loop. */
  public boolean keepsJournal() {
    return keepsJournal;
  }

  /** Begins a journal, in place of any earlier one. */
  public void beginJournal(Hash secret, long barrings) {
    keepsJournal = true;
    writeLot();
    long slot = nextSlot;
    pipeline.add(
        () -> {
          writeOutBook();
          journalling.begin(secret, slot, barrings);
        },
        () -> {},
        _ -> {});
  }

  /** Journals an event that changes neither the ids nor the book. */
  public void record(Event event) {
    writeLot();
    pipeline.add(() -> journalling.add(event), () -> {}, _ -> {});
  }

  /** See {@link StoredIds#bar}. */
  public void bar(List<IdKey> marks, Event.Barred event) {
    writeLot();
    unwrittenBarrings.incrementAndGet();
    pipeline.add(
        () -> {
          ids.bar(event.barring(), marks, event.ids());
          if (!marks.isEmpty()) {
            journalling.add(new Event.Marked(marks));
          }
          journalling.add(event);
        },
        () -> {},
        _ -> unwrittenBarrings.decrementAndGet());
  }

  /** See {@link StoredIds#mark}. */
  public void mark(List<IdKey> marks) {
    if (!marks.isEmpty()) {
      writeLot();
      pipeline.add(() -> indexMarks(marks), () -> {}, _ -> {});
    }
  }

  public void closeWindow() {
    nextSlot = Windows.firstSlot(++openWindow);
    recent.opened(openWindow);
    writeLot();
    pipeline.add(
        () -> journalling.add(new Event.Closed()),
        () -> pipeline.sealed(archive.closeWindow().thenAccept(this::remember)).thenRun(onSeal),
        this::noteIndexed,
        _ -> {});
  }

  /**
   * Runs a task, on a writer, once all that was added can be read or the store has failed. It must
   * only hand work on.
   */
  public void whenWritten(Runnable task) {
    writeLot();
    pipeline.barrier(this::writeOutBook, _ -> task.run());
  }

  /**
   * Completes once every bar, and every id below this slot, can be found, or with false if the
   * store has failed.
   */
  public CompletableFuture<Boolean> whenFindable(long slot) {
    return ids.completeBelow() >= slot && unwrittenBarrings.get() == 0
        ? CompletableFuture.completedFuture(true)
        : afterWriting();
  }

  private CompletableFuture<Boolean> afterWriting() {
    writeLot();
    var written = new CompletableFuture<Boolean>();
    pipeline.add(() -> {}, () -> {}, written::complete);
    return written;
  }

  /** Changes the book, after all that was added. */
  public void enter(Event.Booked event, Consumer<Book> change) {
    writeLot();
    pipeline.add(
        () -> {
          change.accept(book.orElseThrow());
          journalling.add(event);
        },
        () -> {},
        _ -> {});
  }

  /**
   * Reads the book as of all that was added, and answers on a writer once the archive holds the
   * same. The answer is empty if the store has failed.
   */
  public <T> CompletableFuture<Optional<T>> consult(Function<Book, T> query) {
    writeLot();
    var found = new AtomicReference<T>();
    var answer = new CompletableFuture<Optional<T>>();
    pipeline.add(
        () -> found.set(query.apply(book.orElseThrow())),
        () -> {},
        read -> answer.complete(Optional.ofNullable(found.get()).filter(_ -> read)));
    return answer;
  }

  /**
   * As {@link #consult}, for a caller's question. It is answered on {@code reader}, and the writers
   * do nothing for it that they do not do once for all who ask together.
   */
  public <T> CompletableFuture<Optional<T>> readBook(
      Function<StoredBook, T> query, Executor reader) {
    var answer = new CompletableFuture<Optional<T>>();
    Runnable ask =
        () -> {
          Optional<T> found = read(() -> query.apply(new StoredBook(index, amountKeys)));
          // By now the book may name slots that the archive has yet to take.
          pipeline.barrier(this::writeOutBook, sound -> answer.complete(found.filter(_ -> sound)));
        };
    whenWritten(() -> reader.execute(ask));
    return answer;
  }

  /** Whether the writers are so far behind that the leader should take no more decisions. */
  public boolean behind() {
    return room.availablePermits() < MAX_UNWRITTEN / 2;
  }

  /** Whether they will be that far behind unless new decisions wait. Any thread. */
  public boolean lagging() {
    return room.availablePermits() < MAX_UNWRITTEN * 5 / 8;
  }

  public CompletableFuture<Void> persist(byte[] marker) {
    long packable = keepsJournal ? nextSlot : 0;
    return save(
        marker,
        ids::flush,
        saved ->
            archive
                .persist(saved)
                .thenRun(() -> journalling.noteDurable(saved))
                .thenRun(() -> packer.packBelow(packable)));
  }

  public CompletableFuture<Void> export(byte[] marker, Path target) {
    return save(
        marker,
        () -> {
          ids.export(target.resolve(IDS), target.resolve(FINGERPRINTS));
          journalling.export(target.resolve(JOURNAL));
        },
        saved -> archive.export(saved, target.resolve(ARCHIVE)));
  }

  /** Empty if the store is closed, or turns out to be damaged, which it then reports. */
  public <T> Optional<T> read(Supplier<T> reader) {
    return pipeline.read(reader);
  }

  /** The seals computed so far, from a window on. */
  public List<Seal> seals(long from) {
    long end = Math.min(archive.sealedWindows(), from + LaneStatus.MAX_OPEN_WINDOWS);
    return read(() -> LongStream.range(from, end).mapToObj(this::seal).toList()).orElse(List.of());
  }

  /** The reservation of a window that holds a decision. Call it inside {@link #read}. */
  public ReservedWindow window(long number) {
    byte[] stored = index.get(IndexKeys.window(number));
    if (stored == null) {
      throw new DamagedException("The id index lacks window " + number + ".");
    }
    return Decoder.parse(stored, ReservedWindow::decode);
  }

  /**
   * The entries of one batch whose ids are stored, but for any that was given up. Call it inside
   * {@link #read}.
   */
  public List<Optional<RawEntry>> entries(long firstSlot, int count) {
    List<Optional<RawEntry>> entries = archive.entriesOrGaps(firstSlot, count);
    if (entries.size() != count) {
      throw new DamagedException("The archive lacks the batch at slot " + firstSlot + ".");
    }
    return entries;
  }

  /** The body in a used slot. Call it inside {@link #read}. */
  public Body body(long slot) {
    return archive.entries(slot, 1).stream()
        .findFirst()
        .flatMap(RawEntry::body)
        .orElseThrow(
            () -> new DamagedException("The archive lacks the body at slot " + slot + "."));
  }

  /** Drops what is not written yet, which the replica's log still holds. */
  public void close() {
    pipeline.close();
    archive.close();
    journalling.close();
    ids.close();
    index.close();
  }

  /** The loop asks for seals many times a second, and should not read the disk for them. */
  private Seal seal(long window) {
    Seal recent = recentSeals.get((int) (window % recentSeals.length()));
    return recent != null && recent.window() == window ? recent : remember(archive.seal(window));
  }

  private Seal remember(Seal seal) {
    recentSeals.set((int) (seal.window() % recentSeals.length()), seal);
    return seal;
  }

  private void writeLot() {
    if (lot.isEmpty()) {
      return;
    }
    List<Run> runs = lot;
    int size = lotSize;
    lot = new ArrayList<>();
    lotSize = 0;
    room.acquireUninterruptibly(size);
    pipeline.add(
        () -> index(runs), () -> append(runs, size), this::noteIndexed, _ -> room.release(size));
  }

  private void index(List<Run> runs) {
    for (Run run : runs) {
      if (run.window().window() != indexedWindow) {
        indexedWindow = run.window().window();
        index.write(IndexKeys.reservation(run.window()));
      }
      if (Windows.indexOf(run.firstSlot()) == 0) {
        journalling.add(new Event.Opened(run.window()));
      }
      journalling.add(run.toEvent());
      ids.add(run.firstSlot(), run.ids());
      indexMarks(run.marks());
      if (!run.handlings().isEmpty()) {
        book.orElseThrow().add(run.firstSlot(), run.handlings(), run.stamp());
      }
    }
  }

  private void indexMarks(List<IdKey> marks) {
    if (!marks.isEmpty()) {
      ids.mark(marks);
      journalling.add(new Event.Marked(marks));
    }
  }

  private void append(List<Run> runs, int size) {
    List<RawEntry> entries = new ArrayList<>(size);
    runs.forEach(run -> run.addEntriesTo(entries));
    bookkeeper.append(entries);
  }

  private void writeOutBook() {
    book.orElseThrow().writeOut();
  }

  private void noteIndexed() {
    ids.completedBelow(archive.nextSlot());
  }

  private CompletableFuture<Void> save(
      byte[] marker, Runnable onIndex, Function<byte[], CompletableFuture<Void>> onArchive) {
    writeLot();
    var saved = new CompletableFuture<Boolean>();
    long slot = nextSlot;
    var mark = new AtomicReference<>(IndexMark.EMPTY);
    pipeline.add(
        () -> {
          writeOutBook();
          index.write(IndexKeys.flushed(new Batch(), slot));
          mark.set(journalling.save(slot));
          onIndex.run();
        },
        () -> {
          var point = new SavedMarker(Objects.requireNonNull(mark.get()), Bytes.wrap(marker));
          var _ = pipeline.saved(onArchive.apply(point.toBytes())).thenAccept(saved::complete);
        },
        begun -> {
          if (!begun) {
            saved.complete(false);
          }
        });
    return saved.thenCompose(
        done ->
            done
                ? CompletableFuture.completedFuture(null)
                : pipeline
                    .whenSpared()
                    .thenRun(
                        () -> {
                          throw new DamagedException("the lane's files are damaged");
                        }));
  }
}
