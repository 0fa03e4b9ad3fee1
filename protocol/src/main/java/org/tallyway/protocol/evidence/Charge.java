package org.tallyway.protocol.evidence;

import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** Where an offence took place, and the number of the bond that pays for it. */
public record Charge(int lane, long window, long bond) implements Wire {
  public static Charge decode(Decoder in) {
    return new Charge(Genesis.decodeLane(in), Windows.decodeWindow(in), in.number());
  }

  @Override
  public void encode(Encoder out) {
    out.number(lane).number(window).number(bond);
  }
}
