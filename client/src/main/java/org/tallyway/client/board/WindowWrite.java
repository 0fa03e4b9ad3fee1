package org.tallyway.client.board;

import java.util.List;
import java.util.stream.Stream;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.window.Reservation;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * Seals and reservations from the operator. The board takes the seals first, each list in order,
 * and passes over any that it already has.
 */
public record WindowWrite(List<Signed<Seal>> seals, List<Signed<Reservation>> reservations)
    implements Wire {
  public static final int MAX_OF_EACH = 64;

  public static WindowWrite decode(Decoder in) {
    return new WindowWrite(
        in.list(MAX_OF_EACH, item -> Signed.decode(item, Seal::decode)),
        in.list(MAX_OF_EACH, item -> Signed.decode(item, Reservation::decode)));
  }

  /** The items, in the order that the board takes them. */
  public List<WindowItem> items() {
    return Stream.<WindowItem>concat(
            seals.stream().map(WindowItem.Close::new),
            reservations.stream().map(WindowItem.Reserve::new))
        .toList();
  }

  @Override
  public void encode(Encoder out) {
    out.list(seals).list(reservations);
  }
}
