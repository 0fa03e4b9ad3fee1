package org.tallyway.log.store;

import org.tallyway.log.journal.IndexMark;
import org.tallyway.log.journal.Journal;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;

/**
 * What a lane's store keeps with each of the archive's durable points.
 *
 * @param machine the state machine's own bytes, which are all that release 0.2.1 kept
 */
public record SavedMarker(IndexMark index, Bytes machine) {
  /** The machine's bytes begin with a format's version, which is never this high. */
  private static final int WITH_JOURNAL = 0x80;

  /**
   * The marker of a lane whose volumes of ids were made without its group, and which has no
   * journal.
   *
   * @param ids see {@link StoredIds#writeOut}
   */
  public static byte[] founding(long ids, byte[] machine) {
    return new SavedMarker(new IndexMark(Journal.Mark.EMPTY, ids), Bytes.wrap(machine)).toBytes();
  }

  static SavedMarker parse(byte[] bytes) {
    var in = new Decoder(bytes);
    return bytes.length > 0 && in.u8() == WITH_JOURNAL
        ? new SavedMarker(IndexMark.decode(in), Bytes.wrap(in.raw(in.remaining())))
        : new SavedMarker(IndexMark.EMPTY, Bytes.wrap(bytes));
  }

  byte[] toBytes() {
    return new Encoder().u8(WITH_JOURNAL).put(index).raw(machine.array()).toArray();
  }
}
