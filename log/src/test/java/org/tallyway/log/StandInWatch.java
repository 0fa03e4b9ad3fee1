package org.tallyway.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.tallyway.archive.Archive;
import org.tallyway.archive.journal.JournalCopy;
import org.tallyway.archive.journal.PackedPieces;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.archive.pack.StoredEntry;
import org.tallyway.archive.serve.HistoryApi;
import org.tallyway.objects.LocalFolder;
import org.tallyway.objects.StoredObjects;
import org.tallyway.protocol.archive.JournalPiece;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.MemoryTree;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.MemoryFolders;
import org.tallyway.testkit.MemoryKeyValue;

/** Keeps each lane's sealed entries, and a real copy of its journal. */
final class StandInWatch {
  private static final Duration PERIOD = Duration.ofMillis(100);

  boolean running = true;
  boolean givesEntries = true;

  /** It then answers that it has none, where one that gives none is silent. */
  boolean lacksEntries;

  /** As after it has gone past lost entries whose leaves the board showed. */
  boolean hasOnlyLeaves;

  /** It has gone past this many of the lane's first entries, and keeps only their leaves. */
  int lostAtFirst;

  int recordsInPage = 50;

  /** Stands between the copy and a lane that asks for it. */
  UnaryOperator<List<JournalPiece>> spoiler = pieces -> pieces;

  private final Rig rig;
  private final Map<Integer, JournalCopy> journals = new HashMap<>();
  private final Map<Integer, List<List<RawEntry>>> mirrors = new HashMap<>();

  StandInWatch(Rig rig) {
    this.rig = rig;
  }

  void follow(int lane) {
    if (journals.containsKey(lane)) {
      return;
    }
    Loop loop = rig.clock.newLoop();
    Supplier<List<HistoryApi>> logs =
        () ->
            IntStream.range(0, Rig.REPLICAS)
                .<HistoryApi>mapToObj(i -> new LogNodeAt(lane * Rig.REPLICAS + i))
                .toList();
    journals.put(
        lane,
        new JournalCopy(
            new JournalCopy.World(
                lane,
                loop,
                loop,
                new MemoryDirectory(),
                new PackedPieces.Home(
                    StoredObjects.localOnly(LocalFolder.withoutSyncs(MemoryFolders.create())),
                    2 << 10),
                logs,
                () -> sealed(lane).size())));
    mirrors.put(lane, new ArrayList<>());
    loop.every(PERIOD, () -> mirror(lane));
  }

  /** All that it has of a lane's journal. */
  List<JournalPiece> copyOf(int lane) {
    List<JournalPiece> all = new ArrayList<>();
    for (boolean more = true; more; ) {
      var next = all.isEmpty() ? JournalPiece.Name.firstOf(0) : all.getLast().next();
      more = all.addAll(journal(lane).pieces(next, JournalPiece.MAX_IN_PAGE).orElseThrow());
    }
    return all;
  }

  private static Bytes withoutBody(Bytes record) {
    StoredEntry whole = StoredEntry.parse(record.array());
    return Bytes.wrap(
        new StoredEntry(whole.previous(), new RawEntry(whole.raw().leaf(), Optional.empty()))
            .toRecord());
  }

  HistoryApi seenBy(RigNode node) {
    return new HistoryApi() {
      @Override
      public CompletableFuture<Optional<List<JournalPiece>>> pieces(
          int lane, JournalPiece.Name from, int limit) {
        return answer(() -> journal(lane).pieces(from, limit).map(spoiler));
      }

      @Override
      public CompletableFuture<Optional<List<Bytes>>> records(int lane, long slot) {
        return answer(
            () ->
                Optional.of(
                        recordsFrom(lane, slot).stream()
                            .map(record -> hasOnlyLeaves ? withoutBody(record) : record)
                            .toList())
                    .filter(_ -> givesEntries));
      }

      @Override
      public CompletableFuture<Optional<List<RawEntry>>> entries(
          WindowRecord window, int first, int limit) {
        return answer(
            () ->
                windowsOf(window.lane()).stream()
                    .skip(window.window())
                    .findFirst()
                    .filter(_ -> !hasOnlyLeaves)
                    .map(all -> all.stream().skip(first).limit(Math.min(limit, 500)).toList()));
      }

      @Override
      public CompletableFuture<Optional<List<Hash>>> path(WindowRecord window, int index) {
        var tree = new MemoryTree();
        windowsOf(window.lane())
            .get((int) window.window())
            .forEach(entry -> tree.add(Merkle.leaf(entry.leaf().array())));
        return answer(
            () ->
                Optional.of(
                    Merkle.inclusionPath(
                        index, Windows.SIZE, Windows.withVoids(tree.size(), tree))));
      }

      private <T> CompletableFuture<Optional<T>> answer(Supplier<Optional<T>> found) {
        return completedFuture(running && node.reachesWatch ? found.get() : Optional.empty());
      }
    };
  }

  private JournalCopy journal(int lane) {
    return Objects.requireNonNull(journals.get(lane));
  }

  private List<Bytes> recordsFrom(int lane, long slot) {
    if (lacksEntries) {
      return List.of();
    }
    try (Archive archive =
        Archive.open(lane, new MemoryDirectory(), new MemoryKeyValue(), Runnable::run)) {
      int lost = lostAtFirst;
      for (List<RawEntry> window : windowsOf(lane)) {
        for (RawEntry entry : window) {
          var _ =
              archive.append(
                  List.of(lost-- > 0 ? new RawEntry(entry.leaf(), Optional.empty()) : entry));
        }
        var _ = archive.closeWindow().join();
      }
      return archive.refill().recordsFrom(slot, recordsInPage);
    }
  }

  private List<List<RawEntry>> windowsOf(int lane) {
    return Objects.requireNonNull(mirrors.get(lane));
  }

  private List<WindowRecord> sealed(int lane) {
    return lane < rig.board.lanes.size() ? rig.board.lanes.get(lane).records : List.of();
  }

  private void mirror(int lane) {
    List<List<RawEntry>> mirror = windowsOf(lane);
    while (running && mirror.size() < sealed(lane).size()) {
      WindowRecord window = sealed(lane).get(mirror.size());
      Optional<List<RawEntry>> entries =
          rig.nodes.stream()
              .filter(node -> node.lane == lane)
              .flatMap(node -> entriesAt(node, window).stream())
              .findFirst();
      if (entries.isEmpty()) {
        return;
      }
      mirror.add(entries.get());
    }
  }

  private static Optional<List<RawEntry>> entriesAt(RigNode node, WindowRecord window) {
    try {
      return node.core
          .lane()
          .archive()
          .map(archive -> archive.entries(window.firstSlot(), window.used()))
          .filter(entries -> entries.size() == window.used());
    } catch (DamagedException | NotFetched lacked) {
      return Optional.empty();
    }
  }

  /** Whichever node has that place in the rig now. */
  private final class LogNodeAt implements HistoryApi {
    private final int place;

    LogNodeAt(int place) {
      this.place = place;
    }

    @Override
    public CompletableFuture<Optional<List<JournalPiece>>> pieces(
        int lane, JournalPiece.Name from, int limit) {
      return completedFuture(
          running && place < rig.nodes.size()
              ? rig.node(place).core.recovery().pieces(lane, from, limit)
              : Optional.empty());
    }

    @Override
    public CompletableFuture<Optional<List<Bytes>>> records(int lane, long slot) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Optional<List<Hash>>> path(WindowRecord window, int index) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Optional<List<RawEntry>>> entries(
        WindowRecord window, int first, int limit) {
      throw new UnsupportedOperationException();
    }
  }
}
