package org.tallyway.protocol.window;

import static org.tallyway.protocol.wire.InvalidException.require;

import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signable;
import org.tallyway.protocol.merkle.Frontier;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;

/** The operator's last word on a window. The board adds the voids, so nothing hides in the tail. */
public record Seal(int lane, long window, Frontier frontier, Hash countsRoot) implements Signable {
  public Seal {
    require(frontier.size() <= Windows.SIZE, "a seal covers more slots than a window has");
  }

  public static Seal decode(Decoder in) {
    return new Seal(
        Genesis.decodeLane(in), Windows.decodeWindow(in), Frontier.decode(in), Hash.decode(in));
  }

  @Override
  public void encode(Encoder out) {
    out.number(lane).number(window).put(frontier).put(countsRoot);
  }

  @Override
  public byte[] signedBytes(Genesis genesis) {
    return Domain.SEAL.message(genesis.logId(lane), this);
  }

  public int used() {
    return (int) frontier.size();
  }

  public Hash root() {
    return Windows.root(frontier);
  }
}
