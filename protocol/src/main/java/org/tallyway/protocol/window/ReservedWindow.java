package org.tallyway.protocol.window;

import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;

/**
 * A reservation that the board confirmed. Times are board time.
 *
 * @param blockHash of the reserving block; nobody can guess it, so a receipt naming it came later
 * @param bond the number of the bond that backs the window
 */
public record ReservedWindow(
    int lane,
    long window,
    Hash blockHash,
    PublicKey signingKey,
    long bond,
    long reservedAtMs,
    long deadlineMs)
    implements WindowState {
  public static ReservedWindow decode(Decoder in) {
    return new ReservedWindow(
        Genesis.decodeLane(in),
        Windows.decodeWindow(in),
        Hash.decode(in),
        PublicKey.decode(in),
        in.number(),
        in.number(),
        in.number());
  }

  @Override
  public void encode(Encoder out) {
    out.number(lane)
        .number(window)
        .put(blockHash)
        .put(signingKey)
        .number(bond)
        .number(reservedAtMs)
        .number(deadlineMs);
  }
}
