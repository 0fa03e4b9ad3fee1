package org.tallyway.archive.pack;

import java.util.List;
import java.util.stream.LongStream;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;

/**
 * An entry on disk. Each links to its tag's entry before, so an account's history is a chain.
 *
 * @param previous that entry's {@link #linkTo link}, or 0
 */
public record StoredEntry(long previous, RawEntry raw) {
  public static long linkTo(long position) {
    return position + 1;
  }

  public static long positionOf(long link) {
    return link - 1;
  }

  /**
   * Whether a link may stand for one to a lost entry, whose place nobody knew. There is one of each
   * length, since no later entry may move. It is a true link if the right entry starts there.
   */
  public static boolean isUnknown(long link) {
    return unknownLinksBefore(link).contains(link);
  }

  /** The longest comes first. */
  public static List<Long> unknownLinksBefore(long position) {
    return LongStream.range(0, Long.BYTES)
        .map(bytes -> 1L << (7 * bytes))
        .filter(at -> at < position)
        .mapToObj(StoredEntry::linkTo)
        .toList()
        .reversed();
  }

  public static StoredEntry parse(byte[] record) {
    var in = new Decoder(record);
    return new StoredEntry(in.number(), RawEntry.decode(in));
  }

  public byte[] toRecord() {
    return new Encoder(span() - SegmentedFile.span(0)).number(previous).put(raw).toArray();
  }

  /** The bytes that its record takes in the stream of entries. */
  public int span() {
    int body =
        raw.body()
            .map(its -> Hash.BYTES + Body.SALT_BYTES + withLength(its.ciphertext()))
            .orElse(0);
    return SegmentedFile.span(numberBytes(previous) + withLength(raw.leaf()) + 1 + body);
  }

  private static int withLength(Bytes bytes) {
    return numberBytes(bytes.length()) + bytes.length();
  }

  private static int numberBytes(long number) {
    return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(number | 1), 7);
  }

  /** The leaf of an entry that a link led to, which is always well formed. */
  public Leaf leaf() {
    return Decoder.parse(raw.leaf().array(), Leaf::decode);
  }
}
