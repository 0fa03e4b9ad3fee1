package org.tallyway.client.board.marks;

import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signable;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;

/**
 * A group's word on how far it has come. It replaces only a mark with a lower epoch, or the same
 * epoch and a lower serial. So a writer that adds one to the serial that it has read overwrites
 * nothing that it has not seen.
 *
 * @param note the group's own, which the board does not read
 */
public record GroupMark(MarkSubject subject, long epoch, long serial, Bytes note)
    implements Signable {
  private static final int MAX_NOTE_BYTES = 64;

  public static GroupMark decode(Decoder in) {
    return new GroupMark(
        MarkSubject.decode(in), in.number(), in.number(), in.bytes(MAX_NOTE_BYTES));
  }

  public boolean outranks(GroupMark other) {
    return epoch == other.epoch ? serial > other.serial : epoch > other.epoch;
  }

  @Override
  public byte[] signedBytes(Genesis genesis) {
    return Domain.MARK.message(genesis.fingerprint(), this);
  }

  @Override
  public void encode(Encoder out) {
    out.put(subject).number(epoch).number(serial).bytes(note);
  }
}
