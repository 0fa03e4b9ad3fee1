package org.tallyway.replication.wal;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.replication.model.Anchor;
import org.tallyway.replication.model.Ballot;
import org.tallyway.replication.model.Entry;
import org.tallyway.replication.model.Members;
import org.tallyway.replication.model.Position;

/**
 * What one sync writes. A frame is only begun once the one before it is durable, so a good frame
 * after a bad one proves damage, and a bad last frame is a torn write.
 *
 * @param commit an index known to be committed when the frame was written
 * @param previous where the log ended before this frame, so that its entries can be placed even
 *     beyond damage. None after a jump, nor in an era without a name.
 * @param start in a segment's first frame, the prefix that the segment's entries follow
 * @param summary never in a segment's first frame. Earlier releases ignore it.
 */
public record Frame(
    Frame.Stamp stamp,
    Ballot ballot,
    long commit,
    Optional<Position> previous,
    Optional<Anchor> start,
    List<Entry> entries,
    Optional<Frame.Summary> summary) {
  /** Frames start on a sector, so that a torn write cannot spoil an earlier frame. */
  static final int SECTOR_BYTES = 512;

  /** The most that a frame takes beyond its entries, and the tail of its anchor. */
  static final int MAX_OVERHEAD_BYTES = Members.MAX_BYTES + 2 * SECTOR_BYTES;

  private static final int MAGIC = 0x5457_414c;
  private static final int VERSION = 2;

  /** A frame without {@code previous}, which is all that a board's older releases can read. */
  private static final int UNPLACED_VERSION = 1;

  private static final int CHECKSUM_AT = Integer.BYTES;
  private static final int LENGTH_AT = 2 * Integer.BYTES;
  private static final int HEADER_BYTES = 3 * Integer.BYTES;

  /**
   * One use of a file. The random salt tells its frames from those left by an earlier use, and from
   * look-alikes inside a command.
   */
  public record Stamp(long sequence, long salt) {}

  /**
   * A committed prefix that the machine has persisted, so that a bad frame within it can be passed.
   *
   * @param lastIndex where the log ended when this was noted
   */
  public record Summary(Anchor prefix, long lastIndex) {}

  static int alignUp(int bytes, int unit) {
    return Math.ceilDiv(bytes, unit) * unit;
  }

  /** This frame as part of a log that begins after a prefix, which the first of them starts. */
  Frame after(Anchor prefix, boolean first) {
    List<Entry> later = entries.stream().filter(entry -> entry.index() > prefix.index()).toList();
    return new Frame(
        stamp,
        ballot,
        commit,
        Optional.empty(),
        Optional.of(prefix).filter(_ -> first),
        later,
        summary);
  }

  /** Writes the frame at the start of a cleared buffer. */
  void write(ByteBuffer out) {
    Encoder fields =
        new Encoder(Entry.totalBytes(entries) + SECTOR_BYTES)
            .u8(previous.isPresent() ? VERSION : UNPLACED_VERSION)
            .number(stamp.sequence())
            .i64(stamp.salt())
            .put(ballot)
            .number(commit);
    previous.ifPresent(end -> end.encodeWithEra(fields));
    fields.optional(start).list(entries);
    start.ifPresent(anchor -> anchor.encodeTail(fields));
    summary.ifPresent(
        its -> its.prefix().encodeTail(fields.number(its.lastIndex()).put(its.prefix())));
    out.putInt(MAGIC).putInt(0).putInt(HEADER_BYTES + fields.size()).put(fields.view());
    out.putInt(CHECKSUM_AT, checksum(out, 0, out.position()));
  }

  /**
   * Reads the frame at a heap buffer's position and moves to the sector after it. If there is no
   * good frame there, it moves on by one sector.
   */
  static Optional<Frame> next(ByteBuffer in) {
    int at = in.position();
    int length = claimedBytes(in);
    boolean good =
        length > HEADER_BYTES
            && length <= in.remaining()
            && in.getInt(at + CHECKSUM_AT) == checksum(in, at, length);
    in.position(Math.min(in.limit(), at + alignUp(good ? length : 1, SECTOR_BYTES)));
    return good
        ? Optional.of(
            decode(
                new Decoder(
                    in.array(), in.arrayOffset() + at + HEADER_BYTES, length - HEADER_BYTES)))
        : Optional.empty();
  }

  /** The length that a frame at the buffer's position gives itself, unchecked, or 0. */
  static int claimedBytes(ByteBuffer in) {
    int at = in.position();
    return in.remaining() > HEADER_BYTES && in.getInt(at) == MAGIC ? in.getInt(at + LENGTH_AT) : 0;
  }

  private static Frame decode(Decoder in) {
    int version = in.u8();
    if (version != VERSION && version != UNPLACED_VERSION) {
      throw new IllegalStateException(
          "The replication log has format %d, and this release reads format %d. Run the release that wrote it."
              .formatted(version, VERSION));
    }
    var stamp = new Stamp(in.number(), in.i64());
    Ballot ballot = Ballot.decode(in);
    long commit = in.number();
    Optional<Position> previous =
        version == VERSION ? Optional.of(Position.decodeWithEra(in)) : Optional.empty();
    Optional<Anchor> start = in.optional(Anchor::decode);
    List<Entry> entries = in.list(Integer.MAX_VALUE, Entry::decode);
    Optional<Summary> summary = Optional.empty();
    if (start.isEmpty() && in.remaining() > 0) {
      long lastIndex = in.number();
      summary = Optional.of(new Summary(Anchor.decode(in).withTail(in), lastIndex));
    }
    return new Frame(
        stamp,
        ballot,
        commit,
        previous,
        start.map(anchor -> anchor.withTail(in)),
        entries,
        summary);
  }

  private static int checksum(ByteBuffer buffer, int at, int length) {
    var crc = new CRC32C();
    crc.update(buffer.slice(at + LENGTH_AT, length - LENGTH_AT));
    return (int) crc.getValue();
  }
}
