package org.tallyway.log.link;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.tallyway.archive.Archive;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.log.ids.Placement;
import org.tallyway.log.state.LeafBatch;
import org.tallyway.log.state.Operator;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;

/** Signed batches, made again from the disk. Any thread may use it. */
public final class StoredBatches {
  /** About 16 MB. A file's repeats and its banks' backlogs meet their batches in order. */
  private static final int ENTRIES_KEPT = 1 << 15;

  private record Kept(LeafBatch batch, List<Optional<RawEntry>> entries, boolean whole) {}

  private final LinkedHashMap<Long, Kept> batches = new LinkedHashMap<>();
  private final boolean takesSuppliedLeaves;
  private int entriesKept;

  public StoredBatches() {
    this(false);
  }

  private StoredBatches(boolean takesSuppliedLeaves) {
    this.takesSuppliedLeaves = takesSuppliedLeaves;
  }

  /** A repeat brings its own body, so a lost entry's leaf is all that it needs of the disk. */
  public static StoredBatches forRepeats() {
    return new StoredBatches(true);
  }

  /** Call it inside {@link LaneStore#read}. */
  public LeafBatch holding(LaneStore store, Placement at, Operator operator) {
    return kept(at)
        // What was lost may have been found since.
        .filter(its -> its.whole)
        .map(Kept::batch)
        .or(() -> store.recent().find(at.batchStart()))
        // A signature in memory must not hide that this node has lost the key.
        .filter(its -> operator.holds(its.window().signingKey()))
        .orElseGet(() -> read(store, at).batch);
  }

  /** A slot's body, if its batch was read lately. That spares a read for each row of a backlog. */
  Optional<Body> keptBody(Placement at) {
    return kept(at).flatMap(its -> its.entries.get(at.position())).flatMap(RawEntry::body);
  }

  private synchronized Optional<Kept> kept(Placement at) {
    return Optional.ofNullable(batches.get(at.batchStart()));
  }

  private Kept read(LaneStore store, Placement at) {
    List<Optional<RawEntry>> entries = store.entries(at.batchStart(), at.batchSize());
    var batch =
        LeafBatch.stored(
            store.window(Windows.windowOf(at.batchStart())),
            at.batchStart(),
            IntStream.range(0, entries.size())
                .mapToObj(
                    i ->
                        entries
                            .get(i)
                            .map(RawEntry::leaf)
                            .or(() -> suppliedLeaf(store.archive(), at.batchStart() + i))
                            .map(leaf -> Decoder.parse(leaf.array(), Leaf::decode)))
                .toList(),
            slot -> NotFetched.unlessGivenUp(() -> store.archive().leafHash(slot)));
    var kept = new Kept(batch, entries, !entries.contains(Optional.empty()));
    keep(at.batchStart(), kept);
    return kept;
  }

  private Optional<Bytes> suppliedLeaf(Archive archive, long slot) {
    return archive
        .writtenOff()
        .leaf(slot)
        .filter(_ -> takesSuppliedLeaves)
        .filter(
            leaf ->
                NotFetched.unlessGivenUp(() -> archive.leafHash(slot))
                    .equals(Optional.of(Merkle.leaf(leaf.array()))));
  }

  private synchronized void keep(long firstSlot, Kept kept) {
    entriesKept += batches.put(firstSlot, kept) == null ? kept.entries.size() : 0;
    while (entriesKept > ENTRIES_KEPT) {
      entriesKept -= batches.pollFirstEntry().getValue().entries.size();
    }
  }
}
