package org.tallyway.protocol.complaint;

import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signable;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;

/**
 * A board account's word that it lacks a lane's windows from {@code from} up to but not {@code to}.
 * It convicts nobody. It is open until four parties have signed it, to say that they hold them.
 *
 * @param bond the number of the bond that backs those windows. The complaint ends with that bond.
 */
public record Complaint(int lane, String account, long from, long to, long bond, long filedAtMs)
    implements Signable {
  public static Complaint decode(Decoder in) {
    return new Complaint(
        Genesis.decodeLane(in),
        in.text(Genesis.MAX_NAME_BYTES),
        Windows.decodeWindow(in),
        Windows.decodeWindow(in),
        in.number(),
        in.number());
  }

  @Override
  public void encode(Encoder out) {
    out.number(lane).text(account).number(from).number(to).number(bond).number(filedAtMs);
  }

  @Override
  public byte[] signedBytes(Genesis genesis) {
    return Domain.HELD.message(genesis.logId(lane), this);
  }

  public boolean covers(long window) {
    return from <= window && window < to;
  }
}
