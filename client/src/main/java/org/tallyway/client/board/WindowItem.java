package org.tallyway.client.board;

import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.window.CountsPledge;
import org.tallyway.protocol.window.Reservation;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.window.TenureBid;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;

/** One seal, reservation or bid for a tenure, as a block holds it. */
public sealed interface WindowItem extends Wire {
  record Reserve(Signed<Reservation> signed) implements WindowItem {
    @Override
    public void encode(Encoder out) {
      out.u8(0).put(signed);
    }
  }

  record Close(Signed<Seal> signed) implements WindowItem {
    @Override
    public void encode(Encoder out) {
      out.u8(1).put(signed);
    }
  }

  record Bid(Signed<TenureBid> signed) implements WindowItem {
    @Override
    public void encode(Encoder out) {
      out.u8(2).put(signed);
    }
  }

  /** From the fourth level. */
  record Pledge(Signed<CountsPledge> signed) implements WindowItem {
    @Override
    public void encode(Encoder out) {
      out.u8(3).put(signed);
    }
  }

  static WindowItem decode(Decoder in) {
    return switch (in.u8()) {
      case 0 -> new Reserve(Signed.decode(in, Reservation::decode));
      case 1 -> new Close(Signed.decode(in, Seal::decode));
      case 2 -> new Bid(Signed.decode(in, TenureBid::decode));
      case 3 -> new Pledge(Signed.decode(in, CountsPledge::decode));
      default -> throw new InvalidException("the item's kind is unknown");
    };
  }

  /** Whether the window has already been reserved, or sealed, as this item asks. */
  default boolean isShownBy(Status status) {
    return switch (this) {
      case Reserve(var signed) ->
          signed.message().window() < status.lane(signed.message().lane()).reservedWindows();
      case Close(var signed) ->
          signed.message().window() < status.lane(signed.message().lane()).sealedWindows();
      case Bid _, Pledge _ -> false;
    };
  }
}
