package org.tallyway.client.board;

import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.window.Reservation;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** One seal or reservation, as a block holds it. */
public sealed interface WindowItem extends Wire {
  record Reserve(Signed<Reservation> signed) implements WindowItem {
    @Override
    public void encode(Encoder out) {
      out.bool(false).put(signed);
    }
  }

  record Close(Signed<Seal> signed) implements WindowItem {
    @Override
    public void encode(Encoder out) {
      out.bool(true).put(signed);
    }
  }

  static WindowItem decode(Decoder in) {
    return in.bool()
        ? new Close(Signed.decode(in, Seal::decode))
        : new Reserve(Signed.decode(in, Reservation::decode));
  }

  /** Whether the window has already been reserved, or sealed, as this item asks. */
  default boolean isShownBy(Status status) {
    return switch (this) {
      case Reserve(var signed) ->
          signed.message().window() < status.lane(signed.message().lane()).reservedWindows();
      case Close(var signed) ->
          signed.message().window() < status.lane(signed.message().lane()).sealedWindows();
    };
  }
}
