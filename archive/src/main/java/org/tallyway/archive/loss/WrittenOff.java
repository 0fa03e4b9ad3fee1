package org.tallyway.archive.loss;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;

/**
 * A lane's record of its write-offs, in memory. It is the only leave to give an entry up, and it
 * stands in for what was lost with one: its leaf, the hashes above that, and its links. The owner
 * keeps the lines, and gives them all again whenever the archive opens. Any thread may use it.
 */
public final class WrittenOff {
  /** What the lines that have not been {@linkplain Loss.Searched searched} have added. */
  public record Unsearched(long lines, List<Loss.Slots> runs, List<Long> windows) {}

  private record Place(Hash tag, long ordinal) {}

  private record NodePlace(long window, int level, long index) {}

  private final LostRuns runs = new LostRuns(List.of());
  private final NavigableSet<Long> objectEnds = new TreeSet<>();
  private final NavigableSet<Long> blocks = new TreeSet<>();
  private final NavigableSet<Long> toRemake = new TreeSet<>();
  private final Map<Long, SequencedSet<Hash>> objectHashes = new HashMap<>();
  private final Map<Long, Bytes> leaves = new HashMap<>();
  private final Set<Place> ordinals = new HashSet<>();
  private final LostLinks links = new LostLinks();
  private final Map<Hash, NavigableMap<Long, Loss.Bridge>> bridges = new HashMap<>();
  private final Map<NodePlace, Hash> nodes = new HashMap<>();
  private final NavigableMap<Long, Loss.Slots> unsearchedRuns = new TreeMap<>();

  /** By window, the last line that has changed what is known of it. */
  private final Map<Long, Long> unsearchedWindows = new TreeMap<>();

  private long objectLines;

  /** Lets a lane that has lost nothing take no lock. */
  private volatile long lines;

  /** Takes the record's next lines. */
  public synchronized void add(List<Loss> next) {
    links.add(next);
    long line = lines;
    for (Loss each : next) {
      switch (each) {
        case Loss.Slots run -> {
          runs.add(run);
          unsearchedRuns.put(line, run);
          unsearchedWindows.put(run.window(), line);
        }
        case Loss.WholeBlock(long firstSlot) -> {
          objectLines++;
          blocks.add(firstSlot);
          toRemake.add(Windows.windowOf(firstSlot));
          unsearchedWindows.put(Windows.windowOf(firstSlot), line);
        }
        case Loss.Remade object -> {
          objectLines++;
          toRemake.subSet(object.firstWindow(), object.endWindow()).clear();
          SequencedSet<Hash> hashes =
              objectHashes.computeIfAbsent(object.firstWindow(), _ -> new LinkedHashSet<>());
          hashes.add(object.former());
          hashes.addFirst(object.hash());
        }
        case Loss.ObjectEnd(long window) -> objectEnds.add(window);
        case Loss.Receipt(PublicPart part) -> {
          leaves.put(part.slot(), part.leafBytes());
          Leaf.wellFormed(part.leafBytes(), part.slot())
              .ifPresent(leaf -> ordinals.add(new Place(leaf.tag(), leaf.ordinal())));
          unsearchedWindows.put(part.window(), line);
        }
        case Loss.Newest _, Loss.Applied _ -> {}
        case Loss.Bridge bridge ->
            bridges
                .computeIfAbsent(bridge.tag(), _ -> new TreeMap<>())
                .put(bridge.ordinal(), bridge);
        case Loss.Node(long window, int level, long index, Hash hash) ->
            nodes.put(new NodePlace(window, level, index), hash);
        case Loss.Searched(long searched) -> {
          unsearchedRuns.headMap(searched).clear();
          unsearchedWindows.values().removeIf(last -> last < searched);
        }
      }
      line++;
    }
    lines = line;
  }

  /** How many lines have changed an object. */
  public synchronized long objectLines() {
    return objectLines;
  }

  /** Whether the block that begins at a slot is lost whole. */
  public boolean hasBlock(long firstSlot) {
    return lines > 0 && hasBlockAmong(firstSlot, firstSlot + 1);
  }

  public synchronized boolean hasBlockAmong(long firstSlot, long endSlot) {
    return !blocks.subSet(firstSlot, endSlot).isEmpty();
  }

  /** The first slot of each such block. */
  public synchronized List<Long> blocks() {
    return List.copyOf(blocks);
  }

  /** The windows with such a block whose objects have not been {@linkplain Loss.Remade remade}. */
  public synchronized List<Long> windowsToRemake() {
    return List.copyOf(toRemake);
  }

  /** Those of a remade object, the present one first. Any other object has none. */
  public List<Hash> hashesOfObject(long firstWindow) {
    if (lines == 0) {
      return List.of();
    }
    synchronized (this) {
      return Optional.ofNullable(objectHashes.get(firstWindow)).map(List::copyOf).orElse(List.of());
    }
  }

  public synchronized List<Loss.Slots> runs() {
    return runs.all();
  }

  public synchronized boolean has(long slot) {
    return runs.has(slot);
  }

  /** Whether it has every slot from {@code first} up to but not {@code end}. */
  public synchronized boolean hasAll(long first, long end) {
    return runs.hasAll(first, end);
  }

  public boolean hasAnyIn(long window) {
    return lines > 0 && hasAnyIn(window, window + 1);
  }

  public synchronized boolean hasAnyIn(long firstWindow, long endWindow) {
    return hasAnyOf(Windows.firstSlot(firstWindow), Windows.firstSlot(endWindow));
  }

  public synchronized boolean hasAnyOf(long firstSlot, long endSlot) {
    return runs.hasAny(firstSlot, endSlot);
  }

  /** The window before which an object that begins at this one must end, if there is one. */
  public synchronized Optional<Long> objectEndAfter(long window) {
    return Optional.ofNullable(objectEnds.higher(window));
  }

  public synchronized int leavesKnown() {
    return leaves.size();
  }

  /** Nothing has checked it against the seal. */
  public synchronized Optional<Bytes> leaf(long slot) {
    return Optional.ofNullable(leaves.get(slot));
  }

  /** Whether some receipt says that this entry of the account is among the lost. */
  public synchronized boolean hasLeafOf(Hash tag, long ordinal) {
    return ordinals.contains(new Place(tag, ordinal));
  }

  public synchronized Optional<Hash> node(long window, int level, long index) {
    return Optional.ofNullable(nodes.get(new NodePlace(window, level, index)));
  }

  public LostLinks links() {
    return links;
  }

  /** The lowest, among the ordinals from one up to but not another. */
  public synchronized Optional<Loss.Bridge> bridge(Hash tag, long from, long below) {
    return Optional.ofNullable(bridges.get(tag))
        .map(own -> own.ceilingEntry(from))
        .map(Map.Entry::getValue)
        .filter(bridge -> bridge.ordinal() < below);
  }

  /** Until this is false, a demand for an entry beside a lost one may go unanswered. */
  public synchronized boolean isSearching() {
    return !unsearchedWindows.isEmpty();
  }

  public synchronized Unsearched unsearched() {
    return new Unsearched(
        lines, List.copyOf(unsearchedRuns.values()), List.copyOf(unsearchedWindows.keySet()));
  }
}
