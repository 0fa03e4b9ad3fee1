package org.tallyway.archive;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.store.Stored;
import org.tallyway.archive.store.Table;
import org.tallyway.archive.tree.HashList;
import org.tallyway.protocol.merkle.Frontier;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.protocol.merkle.Subtrees;
import org.tallyway.protocol.merkle.TreeHead;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.Directory;

/**
 * An append-only list of records under an RFC 6962 tree, on disk, with proofs at any size. A leaf
 * is the record's versioned bytes. The heap holds only the tree's right edge.
 *
 * <p>The owner keeps the durable size: it notes {@link #size}, calls {@link #sync} on any thread,
 * stores the size with the rest of its state, and opens the list at that size after a crash.
 *
 * <p>One thread at a time may append; any may read. Reads throw {@link DamagedException}.
 */
public final class MerkleList<T extends Wire> implements Stored {
  private final Function<Decoder, T> read;
  private final Table ends;
  private final SegmentedFile records;
  private final HashList tree;

  private MerkleList(
      Directory directory, String name, long segmentBytes, long size, Function<Decoder, T> read) {
    this.read = read;
    ends = new Table(directory, name + "-ends", segmentBytes, Long.BYTES, size);
    records = new SegmentedFile(directory, name + "-records", segmentBytes, startOf(size));
    tree = new HashList(directory, name + "-tier", segmentBytes, size);
  }

  /**
   * Opens the list of that name, and drops every record beyond {@code size}. Many lists may share a
   * directory.
   *
   * @throws DamagedException if the files hold fewer records
   */
  public static <T extends Wire> MerkleList<T> open(
      Directory directory, String name, long size, Function<Decoder, T> read) {
    return new MerkleList<>(directory, name, SegmentedFile.LARGE_SEGMENT_BYTES, size, read);
  }

  /** As {@link #open}, in files of the given size, for a list that will be pruned. */
  public static <T extends Wire> MerkleList<T> openPrunable(
      Directory directory, String name, long segmentBytes, long size, Function<Decoder, T> read) {
    return new MerkleList<>(directory, name, segmentBytes, size, read);
  }

  public long size() {
    return tree.size();
  }

  /** The current size and root, with no read. */
  public TreeHead head() {
    return headWith(List.of());
  }

  /** The head as it would be with more records. */
  TreeHead headWith(List<T> more) {
    Frontier frontier =
        tree.frontierWith(more.stream().map(item -> Merkle.leaf(item.toBytes())).toList());
    return new TreeHead(frontier.size(), frontier.root());
  }

  /** Appends a record, and returns its index. */
  public long append(T item) {
    appendAll(List.of(item));
    return size() - 1;
  }

  public void appendAll(List<T> items) {
    List<byte[]> encoded = items.stream().map(Wire::toBytes).toList();
    var rows = new ArrayList<byte[]>();
    long end = records.append(encoded);
    for (byte[] record : encoded) {
      end += SegmentedFile.span(record.length);
      rows.add(ByteBuffer.allocate(Long.BYTES).putLong(end).array());
    }
    ends.append(rows);
    tree.append(encoded.stream().map(Merkle::leaf).toList());
  }

  public T get(long index) {
    return get(index, index + 1).getFirst();
  }

  /** The records from {@code from} up to but not {@code to}. */
  public List<T> get(long from, long to) {
    Objects.checkFromToIndex(from, to, size());
    return records.readAll(startOf(from), startOf(to)).stream()
        .map(bytes -> Decoder.parse(bytes, read))
        .toList();
  }

  /** A record with its path to the root of the first {@code size} records. */
  public Proven<T> prove(long index, long size) {
    return prover(size).apply(index);
  }

  /** Like {@link #prove} for many records, which share their reads. For one thread. */
  public LongFunction<Proven<T>> prover(long size) {
    Objects.checkFromToIndex(0, size, size());
    Subtrees view = tree.view(size);
    return index -> new Proven<>(get(index), index, Merkle.inclusionPath(index, size, view));
  }

  /**
   * Frees the space of the records before {@code index}, as far as whole files allow. Later ones
   * stay provable. Call it only once no state that needs the earlier ones can be opened again.
   */
  public void pruneBefore(long index) {
    Objects.checkFromToIndex(0, index, size());
    records.dropBefore(startOf(index));
    ends.dropBefore(index - 1);
    tree.dropBefore(index);
  }

  @Override
  public List<SegmentedFile> files() {
    return Stream.concat(Stream.of(records), Stored.filesOf(List.of(ends, tree)).stream()).toList();
  }

  private long startOf(long index) {
    return index == 0 ? 0 : ByteBuffer.wrap(ends.get(index - 1)).getLong();
  }
}
