package org.tallyway.protocol.complaint;

import org.tallyway.protocol.counts.CountsPage;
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
 * @param withCounts whether it also lacks all the counts under the first window's seal
 */
public record Complaint(
    int lane, String account, long from, long to, long bond, long filedAtMs, boolean withCounts)
    implements Signable {
  public static Complaint decode(Decoder in) {
    return new Complaint(
        Genesis.decodeLane(in),
        in.text(Genesis.MAX_NAME_BYTES),
        Windows.decodeWindow(in),
        Windows.decodeWindow(in),
        in.number(),
        in.number(),
        in.bool());
  }

  @Override
  public void encode(Encoder out) {
    out.number(lane)
        .text(account)
        .number(from)
        .number(to)
        .number(bond)
        .number(filedAtMs)
        .bool(withCounts);
  }

  @Override
  public byte[] signedBytes(Genesis genesis) {
    return Domain.HELD.message(genesis.logId(lane), this);
  }

  /** How many pages of counts the parties must hold. */
  public int pages() {
    return withCounts ? CountsPage.PAGES : 0;
  }

  public boolean covers(long window) {
    return from <= window && window < to;
  }
}
