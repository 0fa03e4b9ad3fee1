package org.tallyway.ledgerapi;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.AppendFile;

/**
 * One shard's latest mark on a witness's disk, or a board node's. Two files take turns, so that one
 * is emptied only while the other holds the mark. Every method blocks.
 */
final class MarkFiles<T extends Wire> implements AutoCloseable {
  private static final long FULL_BYTES = 64 << 10;

  private static final long LONGEST_MARK_BYTES = 40;

  /** Each mark that a witness is given comes after the last in this order. */
  private static final Comparator<Mark> LATER =
      Comparator.comparingLong(Mark::generation).thenComparingLong(Mark::index);

  private final Function<Decoder, T> decode;
  private final Comparator<T> later;
  private AppendFile current;
  private AppendFile spare;

  static MarkFiles<Mark> ofWitness(AppendFile one, AppendFile other) {
    return new MarkFiles<>(one, other, Mark::decode, LATER, LONGEST_MARK_BYTES);
  }

  /**
   * @param tornBytes a power cut can spoil only the last record, which is no longer than this
   */
  MarkFiles(
      AppendFile one,
      AppendFile other,
      Function<Decoder, T> decode,
      Comparator<T> later,
      long tornBytes) {
    this.decode = decode;
    this.later = later;
    current = one;
    spare = other;
    // An earlier mark would pass for proof that this witness had seen no more.
    boolean damaged =
        Stream.of(one, other).anyMatch(file -> file.size() - file.soundSize(0) > tornBytes);
    for (AppendFile file : List.of(one, other)) {
      file.truncate(damaged ? 0 : file.soundSize(0));
    }
    if (!lastIn(current).equals(latest())) {
      swap();
    }
  }

  Optional<T> latest() {
    return List.of(current, spare).stream().flatMap(file -> lastIn(file).stream()).max(later);
  }

  void keep(T mark) {
    if (current.size() >= FULL_BYTES) {
      swap();
      current.truncate(0);
    }
    current.append(mark.toBytes());
    current.sync();
  }

  @Override
  public void close() {
    current.close();
    spare.close();
  }

  private void swap() {
    AppendFile former = current;
    current = spare;
    spare = former;
  }

  private Optional<T> lastIn(AppendFile file) {
    return file.size() == 0
        ? Optional.empty()
        : Optional.of(Decoder.parse(file.readAll(0, file.size()).getLast(), decode));
  }
}
