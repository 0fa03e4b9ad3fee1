package org.tallyway.archive;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallyway.archive.counts.CountsMap;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.archive.window.OrdinalIndex;
import org.tallyway.archive.window.SealedWindow;
import org.tallyway.archive.window.ShownLeaves;
import org.tallyway.archive.window.TagLeaves;
import org.tallyway.archive.window.WindowReader;
import org.tallyway.archive.window.WindowStore;
import org.tallyway.protocol.archive.EntryPage;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.protocol.merkle.Subtrees;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.statement.Census;
import org.tallyway.protocol.statement.CensusRequest;
import org.tallyway.protocol.statement.ProvenCount;
import org.tallyway.protocol.statement.ProvenEntry;
import org.tallyway.protocol.statement.ProvenLeaves;
import org.tallyway.protocol.statement.StatementPage;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;

/**
 * Proofs from one archive under one certificate. It keeps what it reads, so it serves one request
 * on one thread.
 *
 * <p>It proves only what agrees with the board. A window whose leaves differ from the board's
 * record is not served, and counts are given as of the newest window whose counts root agrees. An
 * empty result means "not from this archive, now". Any read of entries may throw {@link
 * NotFetched}.
 */
public final class Prover {
  /** How far back a statement's count may lie. A log seals far fewer ahead of the board. */
  static final int MAX_DISPUTED_WINDOWS = 64;

  /** So many ordinals fill a queue of requests to a store, and take no longer than one does. */
  private static final int FETCHED_TOGETHER = 128 * OrdinalIndex.ANCHOR_EVERY;

  /** A window that this archive and the board agree on. */
  private record Agreed(WindowRecord record, WindowReader reader) {}

  private final int lane;
  private final Mirror.Certified certified;
  private final long certifiedWindows;
  private final long provableWindows;
  private final Mirror mirror;
  private final WindowStore windows;
  private final CountsMap counts;
  private final OrdinalIndex byOrdinal;
  private final TagLeaves byTag;
  private final ShownLeaves shown;
  private final LongFunction<Proven<WindowRecord>> provenRecords;
  private final Subtrees roots;
  private @Nullable Agreed lastWindow;
  private @Nullable Proven<WindowRecord> lastProven;

  Prover(
      int lane,
      Mirror.Certified certified,
      Mirror mirror,
      WindowStore windows,
      CountsMap counts,
      OrdinalIndex byOrdinal,
      TagLeaves byTag,
      ShownLeaves shown,
      long sealedWindows) {
    this.lane = lane;
    this.certified = certified;
    this.mirror = mirror;
    this.windows = windows;
    this.counts = counts;
    this.byOrdinal = byOrdinal;
    this.byTag = byTag;
    this.shown = shown;
    certifiedWindows = certified.certificate().status().lane(lane).sealedWindows();
    provableWindows = Math.min(certifiedWindows, sealedWindows);
    provenRecords = mirror.records.prover(certifiedWindows);
    roots = mirror.roots.view(certifiedWindows);
  }

  public Certificate certificate() {
    return certified.certificate();
  }

  /** How many windows are both sealed here and under the certificate. */
  public long provableWindows() {
    return provableWindows;
  }

  /** The board's record of a window that is under the certificate. */
  public Proven<WindowRecord> record(long window) {
    return provenRecords.apply(window);
  }

  public Optional<SlotProof> slot(long slot) {
    long window = Windows.windowOf(slot);
    int index = Windows.indexOf(slot);
    return agreed(window)
        .flatMap(
            agreed ->
                agreed
                    .reader()
                    .leaf(index)
                    .map(leaf -> slotProof(window, leaf, agreed.reader().path(index))));
  }

  /** What is sealed in a slot, with no proof. */
  public Optional<Bytes> leaf(long slot) {
    return agreed(Windows.windowOf(slot))
        .flatMap(agreed -> agreed.reader().leaf(Windows.indexOf(slot)));
  }

  /**
   * What this archive holds in a slot of a window that it has sealed, even one that lacks entries.
   */
  public Optional<Bytes> heldLeaf(long slot) {
    return windows.reader(Windows.windowOf(slot)).leaf(Windows.indexOf(slot));
  }

  /** Proves the asker's own bytes if they are the sealed leaf, even where its entry is lost. */
  Optional<ProvenLeaves> confirm(long slot, Bytes leaf) {
    int index = Windows.indexOf(slot);
    return agreed(Windows.windowOf(slot))
        .filter(agreed -> agreed.reader().holds(index, leaf))
        .map(agreed -> proven(agreed, List.of(new WindowProof.Placed(index, leaf))));
  }

  /** The leaves at some indexes of one window, which must rise. */
  public Optional<ProvenLeaves> leaves(long window, List<Integer> indexes) {
    return agreed(window)
        .flatMap(
            agreed -> {
              List<WindowProof.Placed> leaves =
                  NotFetched.each(
                          indexes,
                          index ->
                              shown
                                  .leaf(agreed.reader(), Windows.firstSlot(window) + index)
                                  .map(leaf -> new WindowProof.Placed(index, leaf)))
                      .stream()
                      .flatMap(Optional::stream)
                      .toList();
              return leaves.size() < indexes.size()
                  ? Optional.empty()
                  : Optional.of(proven(agreed, leaves));
            });
  }

  /** From 1 to {@code limit} entries of one window, starting at a used slot. */
  public Optional<EntryPage> entries(long firstSlot, int limit) {
    int first = Windows.indexOf(firstSlot);
    return agreed(Windows.windowOf(firstSlot))
        .flatMap(
            agreed -> {
              List<RawEntry> entries = agreed.reader().entries(first, limit);
              if (entries.isEmpty()) {
                return Optional.empty();
              }
              List<WindowProof.Placed> leaves =
                  IntStream.range(0, entries.size())
                      .mapToObj(i -> new WindowProof.Placed(first + i, entries.get(i).leaf()))
                      .toList();
              return Optional.of(
                  new EntryPage(
                      agreed.reader().prove(leaves),
                      entries.stream().map(RawEntry::body).toList()));
            });
  }

  /**
   * A tag's entries with ordinals from {@code first} to {@code last}, as far as they are provable.
   */
  public List<ProvenEntry> entries(Hash tag, long first, long last) {
    return proven(byOrdinal.entries(tag, first, last));
  }

  /** The tag's first entry above this ordinal, if that is provable. */
  Optional<ProvenEntry> entryAfter(Hash tag, long ordinal) {
    return byOrdinal
        .ordinalAfter(tag, ordinal)
        .flatMap(next -> entries(tag, next, next).stream().findFirst());
  }

  /** This archive's own count of a tag's leaves, in as many of the first windows as it has. */
  public Optional<Census> census(Hash tag, long wantedWindows) {
    return byTag.census(tag, Math.min(wantedWindows, provableWindows));
  }

  /** Some of the leaves that a census counts. */
  public StatementPage leavesOf(Hash tag, CensusRequest asked) {
    var held =
        new CensusRequest(
            lane,
            Math.min(asked.windows(), provableWindows),
            asked.fromSlot(),
            asked.fromOrdinal(),
            asked.limit());
    return new StatementPage(certificate(), lane, Optional.empty(), proven(byTag.page(tag, held)));
  }

  /** Whether this archive can prove every window that the board had sealed by a board time. */
  public boolean reaches(long timeMs) {
    return certificate().status().timeMs() >= timeMs
        && (provableWindows == certifiedWindows
            || mirror.records.get(provableWindows).sealedAtMs() > timeMs);
  }

  List<ProvenEntry> proven(List<Entry> entries) {
    var proven = new ArrayList<ProvenEntry>();
    for (Entry entry : entries) {
      long slot = entry.leaf().slot();
      long window = Windows.windowOf(slot);
      int index = Windows.indexOf(slot);
      var leaves = List.of(new WindowProof.Placed(index, entry.leaf().bytes()));
      Optional<ProvenLeaves> sealed =
          entry.leaf().standsForMalformed()
              ? leaves(window, List.of(index))
              : agreed(window).map(agreed -> proven(agreed, leaves));
      sealed.ifPresent(its -> proven.add(new ProvenEntry(its, entry.body())));
    }
    return proven;
  }

  /**
   * The same, with each stretch of the chain read by a prover of its own. All stop at this one's
   * last window, though the archive may seal another meanwhile.
   */
  private List<ProvenEntry> entries(Hash tag, long first, long last, Executor helpers) {
    List<Supplier<List<ProvenEntry>>> parts = new ArrayList<>();
    for (OrdinalIndex.Stretch stretch : byOrdinal.stretches(tag, first, last)) {
      parts.add(
          () ->
              new Prover(
                      lane,
                      certified,
                      mirror,
                      windows,
                      counts,
                      byOrdinal,
                      byTag,
                      shown,
                      provableWindows)
                  .entries(tag, stretch.first(), stretch.last()));
    }
    try {
      return SideBySide.run(parts, helpers).stream().flatMap(List::stream).toList();
    } catch (NotFetched missing) {
      // The next pages are fetched with this one, so that their reader does not wait as long again.
      long ordinals = first % FETCHED_TOGETHER == 1 ? FETCHED_TOGETHER : 2 * (last - first + 1);
      var _ = byOrdinal.entries(tag, first, first + ordinals - 1);
      return entries(tag, first, last);
    }
  }

  /** A tag's count as of the newest window whose counts root is the board's. */
  public Optional<ProvenCount> count(Hash tag) {
    return countedWindow().flatMap(window -> count(tag, window));
  }

  /** A tag's count under one seal, if this archive still has it and agrees with the board there. */
  public Optional<ProvenCount> count(Hash tag, long window) {
    return window >= 0 && window < provableWindows() && agreesOnCounts(window)
        ? counts
            .prove(tag, window, windows.sealed(window).countsRoot())
            .map(proof -> new ProvenCount(provenRecords.apply(window), proof))
        : Optional.empty();
  }

  /**
   * A tag's count, and its entries among the {@code limit} ordinals from {@code first} on. An entry
   * beyond the count is shown too: it was sealed under a counts root that this archive disputes.
   * After a long dispute, or if its bucket is crowded, the page has entries and no count.
   */
  public Optional<StatementPage> statement(Hash tag, long first, int limit) {
    return statement(tag, first, limit, Runnable::run);
  }

  /** The same page, with {@code helpers} sharing the reads. */
  public Optional<StatementPage> statement(Hash tag, long first, int limit, Executor helpers) {
    if (certifiedWindows == 0) {
      return Optional.of(new StatementPage(certificate(), lane, Optional.empty(), List.of()));
    }
    Optional<ProvenCount> count = count(tag);
    if (count.isEmpty()
        && (provableWindows == 0
            || (agreesOnCounts(provableWindows - 1) && !counts.isCrowded(tag)))) {
      // This copy is only behind or ahead of the board, and another can give a whole page.
      return Optional.empty();
    }
    List<ProvenEntry> entries = entries(tag, first, first + limit - 1, helpers);
    return count.isEmpty() && entries.isEmpty()
        ? Optional.empty()
        : Optional.of(new StatementPage(certificate(), lane, count, entries));
  }

  /**
   * The RFC 6962 proof that the lane's first {@code newer} windows extend its first {@code older}.
   */
  public Optional<List<Hash>> consistency(long older, long newer) {
    return newer > certifiedWindows
        ? Optional.empty()
        : Optional.of(Merkle.consistencyPath(older, newer, roots));
  }

  /** The newest recent window whose counts root this archive and the board agree on. */
  Optional<Long> countedWindow() {
    long oldest = Math.max(0, windows.sealedWindows() - 1 - MAX_DISPUTED_WINDOWS);
    for (long window = provableWindows() - 1; window >= oldest; window--) {
      if (agreesOnCounts(window)) {
        return Optional.of(window);
      }
    }
    return Optional.empty();
  }

  private boolean agreesOnCounts(long window) {
    return windows.sealed(window).countsRoot().equals(mirror.records.get(window).countsRoot());
  }

  private SlotProof slotProof(long window, Bytes leaf, List<Hash> withinWindow) {
    var path = new ArrayList<>(withinWindow);
    path.addAll(Merkle.inclusionPath(window, certifiedWindows, roots));
    return new SlotProof(leaf, path, Windows.firstSlot(certifiedWindows), certified.checkpoint());
  }

  private ProvenLeaves proven(Agreed window, List<WindowProof.Placed> leaves) {
    if (lastProven == null || lastProven.index() != window.record().window()) {
      lastProven = provenRecords.apply(window.record().window());
    }
    return new ProvenLeaves(lastProven, window.reader().prove(leaves));
  }

  private Optional<Agreed> agreed(long window) {
    if (lastWindow != null && lastWindow.record().window() == window) {
      return Optional.of(lastWindow);
    }
    if (window >= provableWindows()) {
      return Optional.empty();
    }
    WindowRecord record = mirror.records.get(window);
    SealedWindow sealed = windows.sealed(window);
    if (!sealed.hasLeavesOf(record)) {
      return Optional.empty();
    }
    lastWindow = new Agreed(record, windows.reader(window, sealed));
    return Optional.of(lastWindow);
  }
}
