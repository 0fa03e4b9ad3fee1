package org.tallyway.protocol.complaint;

import java.util.List;
import org.tallyway.protocol.board.PartySignature;
import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signable;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;

/** A step in a lane's complaints, as a block holds it. From the fifth level. */
public sealed interface ComplaintItem extends Wire {
  /**
   * A lane's word that it delivers what is complained of, and keeps its counts for as long as
   * {@link Reach} says. It is signed with the key of the lane's first unsealed window.
   */
  record DeliveryPledge(int lane) implements Signable {
    @Override
    public void encode(Encoder out) {
      out.number(lane);
    }

    @Override
    public byte[] signedBytes(Genesis genesis) {
      return Domain.DELIVERY.message(genesis.logId(lane), this);
    }
  }

  /** What an account signs to complain of the windows from {@code from} on. */
  record Lack(int lane, String account, long from, long expiresAtMs, boolean withCounts)
      implements Signable {
    static Lack decode(Decoder in) {
      return new Lack(
          Genesis.decodeLane(in),
          in.text(Genesis.MAX_NAME_BYTES),
          Windows.decodeWindow(in),
          in.number(),
          in.bool());
    }

    @Override
    public void encode(Encoder out) {
      out.number(lane).text(account).number(from).number(expiresAtMs).bool(withCounts);
    }

    @Override
    public byte[] signedBytes(Genesis genesis) {
      return Domain.COMPLAINT.message(genesis.logId(lane), this);
    }
  }

  record Pledge(Signed<DeliveryPledge> signed) implements ComplaintItem {}

  record Lodge(Signed<Lack> signed) implements ComplaintItem {}

  record Close(Complaint complaint, List<PartySignature> holders) implements ComplaintItem {}

  @Override
  default void encode(Encoder out) {
    switch (this) {
      case Pledge(var signed) -> out.u8(0).put(signed);
      case Lodge(var signed) -> out.u8(1).put(signed);
      case Close(var complaint, var holders) -> out.u8(2).put(complaint).list(holders);
    }
  }

  static ComplaintItem decode(Decoder in) {
    return switch (in.u8()) {
      case 0 -> new Pledge(Signed.decode(in, its -> new DeliveryPledge(Genesis.decodeLane(its))));
      case 1 -> new Lodge(Signed.decode(in, Lack::decode));
      case 2 -> new Close(Complaint.decode(in), in.list(Genesis.PARTIES, PartySignature::decode));
      default -> throw new InvalidException("the item's kind is unknown");
    };
  }
}
