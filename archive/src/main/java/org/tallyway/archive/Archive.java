package org.tallyway.archive;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.tallyway.archive.counts.CountsMap;
import org.tallyway.archive.counts.CountsMark;
import org.tallyway.archive.counts.Loan;
import org.tallyway.archive.counts.MissingPages;
import org.tallyway.archive.counts.OldJournal;
import org.tallyway.archive.counts.OpenAccounts;
import org.tallyway.archive.counts.Tally;
import org.tallyway.archive.counts.UndoLog;
import org.tallyway.archive.loss.Loss;
import org.tallyway.archive.loss.WrittenOff;
import org.tallyway.archive.pack.BlockSpan;
import org.tallyway.archive.pack.ColdRead;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.archive.pack.PackedWindows;
import org.tallyway.archive.pack.Suspects;
import org.tallyway.archive.store.Flaw;
import org.tallyway.archive.store.Scrubber;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.store.Stored;
import org.tallyway.archive.window.BlockRefill;
import org.tallyway.archive.window.CutChains;
import org.tallyway.archive.window.EntryRefill;
import org.tallyway.archive.window.Lacking;
import org.tallyway.archive.window.LastResort;
import org.tallyway.archive.window.LateLeaves;
import org.tallyway.archive.window.LossSearch;
import org.tallyway.archive.window.LossSurvey;
import org.tallyway.archive.window.Misnumbered;
import org.tallyway.archive.window.MisnumberedIndex;
import org.tallyway.archive.window.OrdinalIndex;
import org.tallyway.archive.window.Packer;
import org.tallyway.archive.window.PageEnds;
import org.tallyway.archive.window.SealedWindow;
import org.tallyway.archive.window.ShownLeaves;
import org.tallyway.archive.window.TagLeaves;
import org.tallyway.archive.window.WindowStore;
import org.tallyway.archive.window.WindowWriter;
import org.tallyway.objects.StoredObjects;
import org.tallyway.protocol.archive.LackedEntries;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.counts.CountProof;
import org.tallyway.protocol.counts.CountsPage;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.Directory;
import org.tallyway.runtime.store.DiskDirectory;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.RocksKeyValue;

/**
 * One lane's history: its entries, hashes and counts, and the board's records of its windows.
 *
 * <p>One thread at a time <b>writes</b>: it appends, closes windows, persists and exports. Seals
 * and syncs run on the background executor, which should have two threads so that a sync never
 * delays a seal. Any thread may read. Nothing is durable until {@link #persist}, and after a crash
 * the archive opens exactly at a persisted point, so the owner must be able to append the rest
 * again.
 *
 * <p>Whatever reads the disk throws {@link DamagedException} rather than return doubtful bytes. A
 * read of old entries may throw {@link NotFetched}.
 */
public final class Archive implements AutoCloseable {
  /** The subdirectory that holds the key-value store. */
  static final String INDEX = "index";

  private final int lane;
  private final Directory directory;
  private final KeyValue index;
  private final boolean keepsSpare;
  private final Optional<String> mended;
  private final Executor background;
  private final Bytes marker;
  private final WindowStore windows;
  private final UndoLog undo;
  private final CountsMap counts;
  private final CountsReach reach;
  private final long countsFrom;
  private final CountsRepair repair;
  private final Mirror mirror;
  private final OrdinalIndex byOrdinal;
  private final MisnumberedIndex misnumbered;
  private final TagLeaves byTag;
  private final ShownLeaves shown;
  private final Ordinals ordinals;
  private final ExpectedEntries expected;
  private final WindowWriter writer;
  private final List<Stored> stored;
  private final List<SegmentedFile> history;
  private final Scrubber scrubber;
  private final ReadWriteLock inUse = new ReentrantReadWriteLock();
  private boolean closed;
  private boolean scrubsCounts;
  private volatile Optional<Packing> packing = Optional.empty();

  /** Only a log has it. A watch copies afresh what it has lost. */
  private volatile Optional<CutChains> cutChains = Optional.empty();

  /** The number of the last save that has a {@link Spare}. */
  private long saves;

  /**
   * Set once the index has refused a window's anchors or undo. Seals need none, but all else does.
   */
  private volatile @Nullable DamagedException lostAnchors;

  private CompletableFuture<?> sealing = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> saving = CompletableFuture.completedFuture(null);

  private Archive(
      int lane,
      Directory directory,
      KeyValue index,
      Executor background,
      boolean keepsSpare,
      Optional<String> mended) {
    this.lane = lane;
    this.directory = directory;
    this.keepsSpare = keepsSpare;
    this.mended = mended;
    saves = Manifest.numberIn(index);
    this.index = index;
    this.background = background;
    Manifest manifest = Manifest.load(lane, index, directory);
    marker = manifest.marker();
    windows = new WindowStore(directory, SegmentedFile.LARGE_SEGMENT_BYTES, manifest.windows());
    if (!keepsSpare && windows.files().stream().anyMatch(SegmentedFile::hasGaps)) {
      windows.close();
      throw new DamagedException("A file of the archive's history is cut short or lost.");
    }
    mirror = new Mirror(lane, directory, manifest.mirror());
    undo = UndoLog.from(index, windows.sealedWindows());
    counts = CountsFiles.open(directory, manifest.counts(), windows, undo);
    reach = new CountsReach(mirror, windows);
    countsFrom = Recount.owedBelow(index) > 0 ? 0 : undo.firstReached(windows.sealedWindows());
    stored = List.of(windows, counts, mirror);
    history = Stored.filesOf(List.of(mirror, windows));
    scrubber = new Scrubber(history);
    byOrdinal = new OrdinalIndex(index, windows, counts);
    misnumbered = new MisnumberedIndex(index, windows);
    byTag = new TagLeaves(lane, windows, counts, byOrdinal, misnumbered, lateLeaves());
    shown = new ShownLeaves(index, windows.writtenOff);
    var accounts = new OpenAccounts(counts);
    ordinals = new Ordinals(accounts, this::readCounts);
    expected = new ExpectedEntries(ordinals, background);
    writer =
        new WindowWriter(
            windows,
            new Tally(accounts, windows.sealedWindows()),
            manifest.windows(),
            manifest.counts() instanceof CountsMark.Paged paged && paged.orderly(),
            leaf -> ordinals.taken(leaf.tag(), leaf.ordinal()));
    repair =
        new CountsRepair(
            counts,
            windows,
            writer::writtenBelow,
            Recount.owedBelow(index) > 0,
            reach::firstKept,
            fillsFrom ->
                new Recount(directory, windows, index, fillsFrom.orElse(0L), fillsFrom.isPresent()),
            () -> misnumbered.complete(LongStream.empty()),
            this::whileOpen);
    if (manifest.counts() instanceof CountsMark.Journal) {
      Manifest migrated = manifest.with(counts.save(writer.isOrderly()));
      counts.sync();
      record(migrated);
    }
    OldJournal.delete(directory);
    Recount.deleteFiles(directory);
  }

  /** Opens or creates an archive, which takes over the store and closes it. */
  public static Archive open(int lane, Directory directory, KeyValue index, Executor background) {
    return open(lane, directory, index, background, false, Optional.empty());
  }

  static Archive open(
      int lane,
      Directory directory,
      KeyValue index,
      Executor background,
      boolean keepsSpare,
      Optional<String> mended) {
    try {
      return new Archive(lane, directory, index, background, keepsSpare, mended);
    } catch (DamagedException | InvalidException unusable) {
      index.close();
      throw unusable;
    }
  }

  /** Opens or creates an archive in a directory of its own, or opens an {@link #export}. */
  public static Archive openOnDisk(int lane, Path path, Executor background) {
    return open(lane, new DiskDirectory(path), RocksKeyValue.open(path.resolve(INDEX)), background);
  }

  /** The same, for a watch, which persists after every window. */
  public static Archive openMirrorOnDisk(int lane, Path path, Executor background) {
    return open(
        lane, new DiskDirectory(path), RocksKeyValue.openLogged(path.resolve(INDEX)), background);
  }

  public int lane() {
    return lane;
  }

  /** The marker of the point at which the archive was opened. It is empty for a new archive. */
  public byte[] marker() {
    return marker.array();
  }

  /** The damage that {@link Salvage} mended to open this archive, if any. */
  public Optional<String> mended() {
    return mended;
  }

  /** See {@link KeyValue#setDamageAside}. */
  public void setDamageAside() {
    index.setDamageAside();
  }

  public boolean hasDamageAside() {
    return index.hasDamageAside();
  }

  /** The source of ordinals for a log. It goes on from the entries that the archive opened with. */
  public Ordinals ordinals() {
    return ordinals;
  }

  /** What gets a log's damaged counts and index back. Seals that need those counts wait for it. */
  public CountsRepair repair() {
    return repair;
  }

  /**
   * Says where the lane's objects are, and has closed history packed into more of them from now on.
   * Call it once, right after opening.
   *
   * @param packer a thread of its own
   */
  public Archive keepHistoryIn(StoredObjects objects, Executor packer) {
    return keepHistoryIn(objects, packer, Packer.LEAST_TILE_BYTES);
  }

  /** The same with smaller objects, for a simulation. */
  public Archive keepHistoryIn(StoredObjects objects, Executor packer, long leastTileBytes) {
    windows.packed.keepIn(new PackedWindows.Home(lane, objects, whileOpen(Runnable::run)));
    packing =
        Optional.of(
            new Packing(
                new Packer(windows, leastTileBytes), windows, objects.loop(), whileOpen(packer)));
    if (keepsSpare) {
      windows.packed.noteBadObjectsIn(new Suspects(index));
      cutChains = Optional.of(new CutChains(index, windows, byOrdinal, whileOpen(packer)));
    }
    return this;
  }

  /**
   * For a program that builds a history: packs the sealed windows on this thread, without waiting
   * for the board. The next {@link #persist} drops their recent files.
   */
  public void pack() {
    packing.orElseThrow().packNow(sealedWindows());
  }

  /**
   * Takes the next lines of the lane's record of its write-offs. The packing then passes their
   * entries, which can never be put back. The archive does not save them. Any thread.
   */
  public void writeOff(List<Loss> lines) {
    windows.writtenOff.add(lines);
    windows.packed.follow(lines);
  }

  public WrittenOff writtenOff() {
    return windows.writtenOff;
  }

  /**
   * Begins to look for the entries that cannot be read.
   *
   * @param fromWindow it looks at every window that is not packed, and at packed ones from this on
   */
  public LossSurvey surveyLosses(long fromWindow) {
    return new LossSurvey(windows, counts, shown, fromWindow);
  }

  /** Begins to find what follows from the write-offs so far. Only a log's archive can. */
  public LossSearch searchBesideLosses() {
    return new LossSearch(windows, counts, cutChains.orElseThrow());
  }

  public LastResort lastResort() {
    return windows.lastResort;
  }

  public PackedWindows packed() {
    return windows.packed;
  }

  /** Fails the seals and saves that wait for a repair, so that the archive can be closed. */
  public void abandon() {
    counts.abandon();
  }

  /**
   * Lets undo records go once no demand can name their seals. Until then, all are kept.
   *
   * @param neededFrom the first window whose counts the board may ask for, if it has been heard
   */
  public void keepCountsFor(Timing timing, Supplier<Optional<Long>> neededFrom) {
    reach.set(timing, neededFrom);
  }

  /**
   * Of the seals that are young enough to be named, it keeps the counts under those from this
   * window on. An archive of an older release kept none before its upgrade.
   */
  public long countsFrom() {
    return countsFrom;
  }

  /** Writes no undo records for the windows before this one, to build a long history quickly. */
  public void keepCountsFrom(long window) {
    undo.beginAt(window);
  }

  /** The window that takes the next entry. For the writer. */
  public long openWindow() {
    return writer.window();
  }

  /** How many of the open window's slots are used. For the writer. */
  public int used() {
    return writer.used();
  }

  /** The slot of the next entry, if the open window has room. Any thread may ask. */
  public long nextSlot() {
    return writer.writtenBelow();
  }

  /**
   * Puts entries in the open window's next slots, with one write and no sync. Any bytes are taken.
   *
   * @return the well-formed leaves that do not carry their tag's next ordinal
   */
  public List<Misnumbered> append(List<RawEntry> entries) {
    expected.settleUpTo(nextSlot());
    return writer.append(entries);
  }

  /** How many rows a tag's bucket of the counts has, with the open windows'. For the writer. */
  public int rowsBeside(Hash tag) {
    return writer.rowsBeside(tag);
  }

  /** Has the accounts of entries that will soon be appended read in the background. Any thread. */
  public void expect(List<RawEntry> entries, long firstSlot) {
    expected.add(entries, firstSlot);
  }

  /**
   * Hashes and counts a leaf without keeping its entry, to build a large tree on a small disk.
   * Other slots stay provable, and this one is not served. Close the window before persisting.
   */
  public void appendHashOnly(Leaf leaf) {
    writer.appendHashOnly(leaf);
  }

  /**
   * Says that some slots from here on hold stand-ins. A skipped ordinal is then not indexed, since
   * the index outlasts a crash, after which the true entries may come. Take no census beyond here.
   */
  public void lackEntries() {
    writer.lackEntries();
  }

  /**
   * Raises a tag's count to {@code last} if it is {@code after}, for entries that are not held.
   * Close the window before persisting.
   */
  public void countLost(Hash tag, long after, long last) {
    writer.countLost(tag, after, last);
  }

  /**
   * Opens the next window at once, and seals this one in the background. Seals complete in order.
   * Each waiting window holds about 150 bytes an entry, so do not run many ahead of them.
   */
  public CompletableFuture<Seal> closeWindow() {
    WindowWriter.Closed ended = writer.close();
    CompletableFuture<Seal> sealed =
        sealing.thenComposeAsync(
            _ -> {
              writeAnchors(ended);
              return awaitingRepair(() -> finish(ended), background);
            },
            background);
    sealing = sealed.thenRunAsync(counts::clean, whileOpen(background));
    return sealed;
  }

  /**
   * Makes everything appended, closed and mirrored so far durable, in the background.
   *
   * @param marker what {@link #marker} gives if the archive is opened at this point; up to 1 MiB
   */
  public CompletableFuture<Void> persist(byte[] marker) {
    return save(marker, () -> {});
  }

  /** Completes once no seal, persist or export is running. It saves nothing. */
  public CompletableFuture<Void> idle() {
    return CompletableFuture.allOf(sealing, saving);
  }

  /** Persists, then hard-links that point's files into a directory on the same file system. */
  public CompletableFuture<Void> export(byte[] marker, Path target) {
    return save(
        marker,
        () -> {
          stored.forEach(part -> part.export(target));
          index.checkpoint(target.resolve(INDEX));
        });
  }

  /** How many windows this archive has sealed itself. */
  public long sealedWindows() {
    return windows.sealedWindows();
  }

  /** The number of accounts with a sealed entry. */
  public long subjects() {
    return counts.subjects();
  }

  /**
   * What this archive worked out for one of its sealed windows, whatever the board's record says.
   */
  public Seal seal(long window) {
    return sealOf(window, sealed(window));
  }

  /** The same roots, without the frontier. They are always on this node's own disk. */
  public SealedWindow sealed(long window) {
    return windows.sealed(Objects.checkIndex(window, sealedWindows()));
  }

  /** The slot of the entry that a link leads to. */
  public long slotOf(long link) {
    return windows.slotOf(link);
  }

  /** Up to {@code limit} entries from a slot on, within its window, whether sealed or not. */
  public List<RawEntry> entries(long firstSlot, int limit) {
    return windows.entries(firstSlot, limit);
  }

  /** The same, where one is empty if it was given up. Damage that may be mended is thrown. */
  public List<Optional<RawEntry>> entriesOrGaps(long firstSlot, int limit) {
    return NotFetched.unlessGivenUp(
            () -> entries(firstSlot, limit).stream().map(Optional::of).toList())
        .orElseGet(
            () ->
                LongStream.range(firstSlot, firstSlot + limit)
                    .mapToObj(slot -> NotFetched.unlessGivenUp(() -> entries(slot, 1).getFirst()))
                    .toList());
  }

  /**
   * Which of those entries are lost here. Only a log says, and only of a sealed window. It may race
   * with {@link #close}.
   */
  public Optional<LackedEntries> lacking(long firstSlot, int limit) {
    return whileOpen(
        () ->
            keepsSpare && Windows.windowOf(firstSlot) < sealedWindows()
                ? Optional.of(Lacking.among(windows, firstSlot, limit))
                : Optional.empty());
  }

  /** That of a used slot in a sealed window, even if its entry was given up. */
  public Hash leafHash(long slot) {
    return windows.reader(Windows.windowOf(slot)).leafHash(Windows.indexOf(slot));
  }

  /** The hashes of a sealed window's leaves at some indexes, which must rise. */
  public List<Hash> leafHashes(long window, List<Integer> indexes) {
    Objects.checkIndex(window, sealedWindows());
    return windows.reader(window).leafHashes(indexes);
  }

  /** The first sealed entry that raised a tag's count to this ordinal. */
  public Optional<Entry> entry(Hash tag, long ordinal) {
    requireAnchors();
    return byOrdinal.entries(tag, ordinal, ordinal).stream().findFirst();
  }

  /** That entry's leaf, which a mirror may hold without its body. */
  public Optional<Leaf> leaf(Hash tag, long ordinal) {
    requireAnchors();
    return byOrdinal.leaf(tag, ordinal);
  }

  /**
   * The first slot of a range that may hold a leaf of this tag with an ordinal out of turn. After a
   * crash, it may hold another.
   */
  public Optional<Long> misnumberedSlot(Hash tag, long fromSlot, long endSlot) {
    var slots = new ArrayList<Long>();
    misnumbered.visit(tag, fromSlot, endSlot, item -> !slots.add(item.slot()));
    return slots.stream().findFirst();
  }

  /** See {@link CutChains#entry}. */
  public Optional<Entry> entryBehindLoss(Hash tag, long ordinal) {
    return cutChains.flatMap(chains -> chains.entry(tag, ordinal));
  }

  /** Takes a proven receipt that a demand has shown, in case its entry is lost. */
  void noteShown(PublicPart part) {
    try {
      if (keepsSpare && shown.keepIfLost(windows.reader(part.window()), part)) {
        cutChains.ifPresent(
            chains -> Leaf.wellFormed(part.leafBytes(), part.slot()).ifPresent(chains::lost));
      }
    } catch (DamagedException inTheIndex) {
      // The demand's answer needs no index, and must not wait for one.
    }
  }

  /** The same for one that cannot be proven, since hashes are lost. */
  void noteUnproven(PublicPart part) {
    try {
      if (keepsSpare) {
        shown.keepUnproven(part);
      }
    } catch (DamagedException inTheIndex) {
      // A person can still give the write-off that receipt.
    }
  }

  /**
   * See {@link OrdinalIndex#entries}. It is empty while the tag's count is being repaired, or if
   * the way to them leads through an entry that was given up.
   */
  public Optional<List<Entry>> sealedEntries(Hash tag, long first, long last) {
    requireAnchors();
    return unlessUnderRepair(
        () -> NotFetched.unlessGivenUp(() -> byOrdinal.entries(tag, first, last)));
  }

  /**
   * Makes a census possible in an archive that an earlier release began. Any other is left as it
   * is.
   *
   * @param suspectWindows every window in which {@link #append} ever met a misnumbered or malformed
   *     leaf
   */
  public void indexMisnumbered(LongStream suspectWindows) {
    misnumbered.complete(suspectWindows);
  }

  /**
   * A count under this archive's own root for a sealed window: the newest, or any that a demand can
   * still name. It reads the disk. A crowded bucket gives none.
   */
  public Optional<CountProof> countProof(Hash tag, long window) {
    return window >= 0 && window < sealedWindows()
        ? unlessUnderRepair(() -> counts.prove(tag, window, windows.sealed(window).countsRoot()))
        : Optional.empty();
  }

  /** See {@link CountsMap#sample}. */
  public Optional<CountProof> countSample(Hash tag, long window) {
    return window >= 0 && window < sealedWindows()
        ? unlessUnderRepair(() -> counts.sample(tag, window, windows.sealed(window).countsRoot()))
        : Optional.empty();
  }

  /** As {@link #countProof}, for a page of counts. */
  public Optional<CountsPage> countsPage(int index, long window) {
    return window >= 0 && window < sealedWindows()
        ? unlessUnderRepair(() -> counts.page(index, window, windows.sealed(window).countsRoot()))
        : Optional.empty();
  }

  /** Pages of the counts, for another archive's repair. It may race with {@link #close}. */
  public Optional<Loan> lend(Loan.Request request) {
    return whileOpen(() -> Optional.of(counts.lend(request)));
  }

  /** How many of the board's window records are mirrored. */
  public long mirroredWindows() {
    return mirror.mark().windows();
  }

  /** Whether the board now certifies another history than the one that is mirrored. */
  public boolean contradictsBoard() {
    return mirror.isContradicted();
  }

  /** The board's record of a window, if it is mirrored. */
  public Optional<WindowRecord> record(long window) {
    return window < mirroredWindows() ? Optional.of(mirror.records.get(window)) : Optional.empty();
  }

  /**
   * Takes the board's records, from one thread at a time. The caller has verified all three
   * arguments. Once the records reach a certificate's size, proofs are made under it. A closed
   * archive ignores the call.
   *
   * @param checkpoint the signed note for the size that the certificate gives this lane
   * @param records in order, from {@link #mirroredWindows} or earlier; they may stop short
   * @throws InvalidException if the board has certified two histories; nothing is changed
   */
  public void mirror(Certificate certificate, String checkpoint, List<WindowRecord> records) {
    whileOpen(
        () -> {
          mirror.add(new Mirror.Certified(certificate, checkpoint), records);
          return Optional.empty();
        });
  }

  /**
   * Makes proofs under the newest certificate. The result is empty if there is none yet, or if the
   * archive is closed: unlike the other reads, this one may race with {@link #close}.
   */
  public <T> Optional<T> prove(Function<Prover, Optional<T>> request) {
    requireAnchors();
    return unlessUnderRepair(() -> withProver(request));
  }

  private <T> Optional<T> withProver(Function<Prover, Optional<T>> request) {
    return whileOpen(
        () ->
            mirror
                .mark()
                .certified()
                .map(
                    certified ->
                        new Prover(
                            lane,
                            certified,
                            mirror,
                            windows,
                            counts,
                            byOrdinal,
                            byTag,
                            shown,
                            windows.sealedWindows()))
                .flatMap(request));
  }

  /**
   * Checks about this many more bytes of history, and returns whether that ended a pass over all of
   * it. For one thread at a time; it may race with {@link #close}.
   */
  public boolean scrub(long bytes) {
    return whileOpen(
            () ->
                unlessUnderRepair(() -> Optional.of(scrubNext(bytes))).or(() -> Optional.of(false)))
        .orElse(true);
  }

  private boolean scrubNext(long bytes) {
    scrubsCounts = scrubsCounts || scrubber.check(bytes);
    boolean ended = scrubsCounts && counts.scrub(bytes);
    scrubsCounts &= !ended;
    return ended;
  }

  /** The bad records that reads and the scrub have met, and that are not mended. */
  public List<Flaw> flaws() {
    return Flaw.in(history);
  }

  /** The streams that every archive of this lane has alike, so that they can mend each other. */
  public List<SegmentedFile> history() {
    return history;
  }

  /** For a watch, whose mirror may go without some entries of a window. */
  public PageEnds pageEnds() {
    return new PageEnds(index, windows);
  }

  /** For a watch, which may get a leaf after it has gone without it. */
  public LateLeaves lateLeaves() {
    return new LateLeaves(index);
  }

  public Notes notes() {
    return new Notes(index);
  }

  /** Makes the notes durable in the background, and persists nothing. For the writer. */
  public CompletableFuture<?> syncNotes() {
    saving = saving.thenRunAsync(index::flush, background);
    return saving;
  }

  /** See {@link BlockRefill}. */
  public Optional<Bytes> rebuild(BlockSpan block, List<Bytes> records, List<Hash> path) {
    return new BlockRefill(windows, block, records, path).rebuild();
  }

  public EntryRefill refill() {
    return new EntryRefill(windows, this::record);
  }

  /** Releases the files without persisting. No seal, persist or export may be running. */
  @Override
  public void close() {
    inUse.writeLock().lock();
    try {
      closed = true;
      packing.ifPresent(Packing::close);
      repair.close();
      stored.forEach(Stored::close);
      index.close();
    } finally {
      inUse.writeLock().unlock();
    }
  }

  private <T> Optional<T> whileOpen(Supplier<Optional<T>> step) {
    inUse.readLock().lock();
    try {
      return closed ? Optional.empty() : step.get();
    } finally {
      inUse.readLock().unlock();
    }
  }

  /** An executor whose tasks are dropped once the archive is closed, and delay its closing. */
  private Executor whileOpen(Executor executor) {
    return task ->
        executor.execute(
            () ->
                whileOpen(
                    () -> {
                      task.run();
                      return Optional.empty();
                    }));
  }

  /** A log repairs its counts by itself. A watch is told, and copies the lane afresh. */
  private <T> Optional<T> unlessUnderRepair(Supplier<Optional<T>> read) {
    try {
      return read.get();
    } catch (MissingPages missing) {
      if (keepsSpare) {
        return Optional.empty();
      }
      throw missing;
    }
  }

  private <T> CompletableFuture<T> awaitingRepair(Supplier<T> step, Executor retries) {
    try {
      return CompletableFuture.completedFuture(step.get());
    } catch (MissingPages missing) {
      return keepsSpare
          ? counts.whenHeld(missing).thenComposeAsync(_ -> awaitingRepair(step, retries), retries)
          : CompletableFuture.failedFuture(missing);
    } catch (NotFetched forABorrowedLink) {
      return forABorrowedLink.retry(() -> awaitingRepair(step, retries), retries);
    }
  }

  private CompletableFuture<?> readCounts(Runnable read, Executor disk, boolean awaitsRepair) {
    Executor open = whileOpen(disk);
    Supplier<Boolean> step =
        () -> {
          read.run();
          return true;
        };
    return awaitsRepair
        ? CompletableFuture.completedFuture(step)
            .thenComposeAsync(its -> awaitingRepair(its, open), open)
        : CompletableFuture.completedFuture(step)
            .thenComposeAsync(its -> withoutAwaitingRepair(its, disk), disk);
  }

  private CompletableFuture<?> withoutAwaitingRepair(Supplier<Boolean> step, Executor disk) {
    return ColdRead.OWN
        .run(() -> Optional.of(whileOpen(() -> Optional.of(step.get()))), disk)
        .thenApply(
            read ->
                read.orElseThrow(
                    () ->
                        new IllegalStateException(
                            "No store gives the entry that a borrowed link needs.")));
  }

  private void writeAnchors(WindowWriter.Closed ended) {
    try {
      if (!ended.anchors().changes().isEmpty()) {
        index.write(ended.anchors());
      }
    } catch (DamagedException damage) {
      lostAnchors = damage;
    }
  }

  private Seal finish(WindowWriter.Closed ended) {
    Hash countsRoot = counts.seal(ended.counts());
    counts.lostUndo().ifPresent(damage -> lostAnchors = damage);
    return sealOf(ended.window(), windows.seal(countsRoot));
  }

  private void requireAnchors() {
    DamagedException damage = lostAnchors;
    if (damage != null) {
      throw damage;
    }
  }

  private Seal sealOf(long window, SealedWindow sealed) {
    return new Seal(lane, window, windows.reader(window, sealed).frontier(), sealed.countsRoot());
  }

  private CompletableFuture<Void> save(byte[] marker, Runnable then) {
    Supplier<WindowStore.Mark> written = writer.mark();
    boolean orderly = writer.isOrderly();
    CompletableFuture<Void> saved =
        afterSeals(
                () ->
                    new Manifest(
                        lane,
                        written.get(),
                        counts.save(orderly),
                        mirror.mark(),
                        Bytes.wrap(marker)))
            .thenAcceptBothAsync(
                saving,
                (manifest, _) -> {
                  requireAnchors();
                  stored.forEach(Stored::sync);
                  undo.dropWhile(reach::hasExpired);
                  record(manifest);
                  counts.dropBefore((CountsMark.Paged) manifest.counts());
                  windows.dropPacked(manifest.windows());
                  then.run();
                  long settled =
                      Math.min(manifest.windows().sealedWindows(), manifest.mirror().windows());
                  if (!repair.needsEntriesAtHand()) {
                    packing.ifPresent(its -> its.reach(settled));
                  }
                },
                background);
    saving = saved;
    return saved;
  }

  private void record(Manifest manifest) {
    if (keepsSpare) {
      manifest.save(index, ++saves);
      WindowStore.Mark mark = manifest.windows();
      windows.spareEntries.keep(mark.openAt(), mark.entriesSize());
      new Spare(saves, manifest, windows.neededToOpen(mark)).save(directory);
      windows.spareEntries.dropAllBut(mark.openAt());
    } else {
      manifest.save(index);
    }
  }

  /** A failure fails every later step too, so nothing is ever sealed or saved on top of one. */
  private <T> CompletableFuture<T> afterSeals(Supplier<T> step) {
    CompletableFuture<T> result = sealing.thenApplyAsync(_ -> step.get(), background);
    sealing = result;
    return result;
  }
}
