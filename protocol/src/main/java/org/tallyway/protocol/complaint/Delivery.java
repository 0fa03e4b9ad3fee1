package org.tallyway.protocol.complaint;

import java.util.List;
import java.util.Optional;
import org.tallyway.protocol.board.PartySignature;
import org.tallyway.protocol.counts.CountsPage;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * Some of a complaint's entries and counts, for one board node. With none, it asks what the node
 * lacks.
 */
public record Delivery(Complaint complaint, List<Parcel> parcels, List<CountsPage> pages)
    implements Wire {
  public static final int MAX_PARCELS = 64;

  /**
   * A node's reply.
   *
   * @param nextSlot it holds all of the complaint's entries before this slot
   * @param nextPage and all of its pages of counts before this one
   * @param holder its signature on the complaint, once that is all of them
   */
  public record Reply(long nextSlot, int nextPage, Optional<PartySignature> holder)
      implements Wire {
    public static Reply decode(Decoder in) {
      return new Reply(
          in.number(), in.number(CountsPage.PAGES), in.optional(PartySignature::decode));
    }

    @Override
    public void encode(Encoder out) {
      out.number(nextSlot).number(nextPage).optional(holder);
    }
  }

  public static Delivery decode(Decoder in) {
    return new Delivery(
        Complaint.decode(in),
        in.list(MAX_PARCELS, Parcel::decode),
        in.list(MAX_PARCELS, CountsPage::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.put(complaint).list(parcels).list(pages);
  }
}
