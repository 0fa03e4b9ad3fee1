package org.tallyway.archive.window;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tallyway.archive.loss.Loss;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.archive.pack.StoredEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.KeyValue;

/**
 * Finds the entries that a lost one cuts off from their account's chain, since a demand for any of
 * them would cost a bond. It reads back through history from the loss, in the background, and keeps
 * the link that it finds. A write-off has it seek them all, and records them. All searches share
 * one pass. Any thread may use it.
 */
public final class CutChains {
  /** Sets the found links apart from the store's other keys. */
  private static final int BRIDGE = 'b';

  /** A quarter of the requests that a store may have at once for demands. */
  private static final int SLOTS_IN_READ = 4096;

  /** An account's entry that cannot be read. */
  record Cut(Hash tag, long ordinal) {}

  private final KeyValue index;
  private final WindowStore windows;
  private final OrdinalIndex byOrdinal;
  private final Executor worker;
  private final Set<Cut> begun = new HashSet<>();

  /** The searches under way, by the slot below which they have yet to read. */
  private final NavigableMap<Long, Set<Cut>> searches = new TreeMap<>();

  private boolean busy;

  /** {@code worker} must keep the archive open while it runs a task. */
  public CutChains(KeyValue index, WindowStore windows, OrdinalIndex byOrdinal, Executor worker) {
    this.index = index;
    this.windows = windows;
    this.byOrdinal = byOrdinal;
    this.worker = worker;
  }

  /** Begins to look for the entry before this lost one, ahead of any demand. */
  public void lost(Leaf leaf) {
    if (bridge(leaf.tag(), leaf.ordinal() - 1, leaf.ordinal()).isEmpty()) {
      search(new Cut(leaf.tag(), leaf.ordinal()), Windows.windowOf(leaf.slot()));
    }
  }

  /** A sealed entry, past any lost ones. Empty if it is lost itself, or is still being sought. */
  public Optional<Entry> entry(Hash tag, long ordinal) {
    long window = windows.sealedWindows() - 1;
    Optional<OrdinalIndex.Anchor> next = Optional.of(byOrdinal.anchorAtOrAfter(tag, ordinal));
    while (next.isPresent() && next.get().ordinal() >= ordinal && next.get().link() != 0) {
      OrdinalIndex.Anchor at = next.get();
      Optional<StoredEntry> stored = readable(at.link(), tag);
      if (stored.isEmpty()) {
        next = bridge(tag, ordinal, at.ordinal());
        if (next.isEmpty() && at.ordinal() > ordinal) {
          search(new Cut(tag, at.ordinal()), windowAround(at.link()).orElse(window));
        }
        continue;
      }
      Leaf leaf = stored.get().leaf();
      if (leaf.ordinal() == ordinal) {
        return stored.get().raw().body().map(body -> new Entry(leaf, body));
      }
      window = Windows.windowOf(leaf.slot());
      long before = Math.min(leaf.ordinal(), at.ordinal()) - 1;
      next = Optional.of(new OrdinalIndex.Anchor(before, stored.get().previous()));
    }
    return Optional.empty();
  }

  private Optional<StoredEntry> readable(long link, Hash tag) {
    try {
      return NotFetched.unlessGivenUp(() -> windows.follow(link, tag, _ -> false));
    } catch (DamagedException lost) {
      return Optional.empty();
    }
  }

  private Optional<Long> windowAround(long link) {
    try {
      return StoredEntry.isUnknown(link)
          ? Optional.empty()
          : windows.slotNear(StoredEntry.positionOf(link)).map(Windows::windowOf);
    } catch (DamagedException inTheTiles) {
      return Optional.empty();
    }
  }

  private Optional<OrdinalIndex.Anchor> bridge(Hash tag, long from, long below) {
    return Stream.concat(
            byOrdinal.first(BRIDGE, tag, from, below).stream(),
            windows.writtenOff.bridge(tag, from, below).stream()
                .map(bridge -> new OrdinalIndex.Anchor(bridge.ordinal(), bridge.link())))
        .min(Comparator.comparingLong(OrdinalIndex.Anchor::ordinal));
  }

  /** Whether no search is under way, and none of these was broken off or has yet to begin. */
  synchronized boolean hasSought(Collection<Cut> cuts) {
    return !busy && begun.containsAll(cuts);
  }

  /** What the searches have found below a cut. */
  Stream<Loss.Bridge> bridgesBelow(Cut cut) {
    return Stream.iterate(
            bridge(cut.tag(), 1, cut.ordinal()),
            Optional::isPresent,
            last -> last.flatMap(its -> bridge(cut.tag(), its.ordinal() + 1, cut.ordinal())))
        .flatMap(Optional::stream)
        .map(found -> new Loss.Bridge(cut.tag(), found.ordinal(), found.link()));
  }

  /** Begins to look for the entry before a cut, back from a window, unless it has begun before. */
  void search(Cut cut, long window) {
    synchronized (this) {
      if (cut.ordinal() <= 1 || !begun.add(cut)) {
        return;
      }
      searches.computeIfAbsent(Windows.firstSlot(window + 1), _ -> new HashSet<>()).add(cut);
      if (busy) {
        return;
      }
      busy = true;
    }
    worker.execute(this::step);
  }

  private void step() {
    Map.Entry<Long, Set<Cut>> newest;
    synchronized (this) {
      newest = searches.pollLastEntry();
      busy = newest != null;
    }
    if (newest != null) {
      readBelow(newest.getKey(), newest.getValue());
    }
  }

  private void readBelow(long end, Set<Cut> cuts) {
    try {
      long window = Windows.windowOf(end - 1);
      int to = Math.min(Windows.indexOf(end - 1) + 1, windows.sealed(window).used());
      int from = Math.max(0, to - 1) / SLOTS_IN_READ * SLOTS_IN_READ;
      keepLinks(new TileSalvage(windows).readableIn(window, from, to), cuts);
      goOnBelow(Windows.firstSlot(window) + from, cuts);
    } catch (NotFetched cold) {
      var _ =
          cold.retry(
              () -> {
                readBelow(end, cuts);
                return completedFuture(true);
              },
              worker);
      return;
    } catch (DamagedException mayBeMended) {
      forget(cuts);
    }
    worker.execute(this::step);
  }

  /** Takes the cuts that these leaves bridge out of the set. */
  private void keepLinks(List<StoredLeaf> leaves, Set<Cut> cuts) {
    Map<Hash, List<Cut>> byTag = cuts.stream().collect(Collectors.groupingBy(Cut::tag));
    for (StoredLeaf stored : leaves.reversed()) {
      Optional<Leaf> leaf = Leaf.wellFormed(stored.bytes(), stored.slot());
      for (Cut cut : leaf.map(its -> byTag.get(its.tag())).orElse(List.of())) {
        long ordinal = leaf.orElseThrow().ordinal();
        if (ordinal < cut.ordinal() && cuts.contains(cut)) {
          var batch = new Batch();
          OrdinalIndex.put(batch, BRIDGE, cut.tag(), ordinal, stored.link());
          index.write(batch);
          cuts.remove(cut);
        }
      }
    }
  }

  private synchronized void goOnBelow(long slot, Set<Cut> cuts) {
    if (slot > 0 && !cuts.isEmpty()) {
      searches.computeIfAbsent(slot, _ -> new HashSet<>()).addAll(cuts);
    }
  }

  /** The next demand begins them again. */
  private synchronized void forget(Set<Cut> cuts) {
    begun.removeAll(cuts);
  }
}
