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
final class MerkleList<T extends Wire> implements Stored {
  private final Function<Decoder, T> read;
  private final Table ends;
  private final SegmentedFile records;
  private final HashList tree;

  /**
   * Opens the list of that name, and drops every record beyond {@code size}.
   *
   * @throws DamagedException if the files hold fewer records
   */
  MerkleList(
      Directory directory, String name, long segmentBytes, long size, Function<Decoder, T> read) {
    this.read = read;
    ends = new Table(directory, name + "-ends", segmentBytes, Long.BYTES, size);
    records = new SegmentedFile(directory, name + "-records", segmentBytes, startOf(size));
    tree = new HashList(directory, name + "-tier", segmentBytes, size);
  }

  long size() {
    return tree.size();
  }

  /** The head as it would be with more records. */
  TreeHead headWith(List<T> more) {
    Frontier frontier =
        tree.frontierWith(more.stream().map(item -> Merkle.leaf(item.toBytes())).toList());
    return new TreeHead(frontier.size(), frontier.root());
  }

  void appendAll(List<T> items) {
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

  T get(long index) {
    return get(index, index + 1).getFirst();
  }

  /** The records from {@code from} up to but not {@code to}. */
  List<T> get(long from, long to) {
    Objects.checkFromToIndex(from, to, size());
    return records.readAll(startOf(from), startOf(to)).stream()
        .map(bytes -> Decoder.parse(bytes, read))
        .toList();
  }

  /** Proves records under the root of the first {@code size}, sharing reads. For one thread. */
  LongFunction<Proven<T>> prover(long size) {
    Objects.checkFromToIndex(0, size, size());
    Subtrees view = tree.view(size);
    return index -> new Proven<>(get(index), index, Merkle.inclusionPath(index, size, view));
  }

  @Override
  public List<SegmentedFile> files() {
    return Stream.concat(Stream.of(records), Stored.filesOf(List.of(ends, tree)).stream()).toList();
  }

  private long startOf(long index) {
    return index == 0 ? 0 : ByteBuffer.wrap(ends.get(index - 1)).getLong();
  }
}
