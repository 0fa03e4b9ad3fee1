package org.tallyway.protocol.complaint;

import java.util.List;
import java.util.Optional;
import org.tallyway.protocol.board.PartySignature;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** Some of a complaint's entries, for one board node. With none, it asks what the node lacks. */
public record Delivery(Complaint complaint, List<Parcel> parcels) implements Wire {
  public static final int MAX_PARCELS = 64;

  /**
   * A node's reply.
   *
   * @param nextSlot it holds all of the complaint's entries before this slot
   * @param holder its signature on the complaint, once that is all of them
   */
  public record Reply(long nextSlot, Optional<PartySignature> holder) implements Wire {
    public static Reply decode(Decoder in) {
      return new Reply(in.number(), in.optional(PartySignature::decode));
    }

    @Override
    public void encode(Encoder out) {
      out.number(nextSlot).optional(holder);
    }
  }

  public static Delivery decode(Decoder in) {
    return new Delivery(Complaint.decode(in), in.list(MAX_PARCELS, Parcel::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.put(complaint).list(parcels);
  }
}
