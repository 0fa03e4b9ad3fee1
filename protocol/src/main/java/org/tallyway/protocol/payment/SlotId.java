package org.tallyway.protocol.payment;

import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Reference;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;

/** One slot of one lane: what a receipt spends. Ordered by lane, then by slot. */
public record SlotId(int lane, long slot) implements Wire, Comparable<SlotId> {
  public static final SlotId FIRST = new SlotId(0, 0);

  public SlotId {
    InvalidException.require(lane >= 0 && lane < Genesis.MAX_LANES, "there is no such lane");
    InvalidException.require(slot >= 0 && slot <= Decoder.MAX_NUMBER, "there is no such slot");
  }

  public static SlotId of(PublicPart receipt) {
    return new SlotId(receipt.lane(), receipt.slot());
  }

  /** The slot as a bank statement names it. */
  public String reference(Genesis genesis) {
    return new Reference(lane, slot).format(genesis);
  }

  public Run run() {
    return new Run(lane, slot / Run.SLOTS);
  }

  /** The slot's place in its run. */
  public int offset() {
    return (int) (slot % Run.SLOTS);
  }

  public boolean follows(SlotId earlier) {
    return lane == earlier.lane && slot == earlier.slot + 1;
  }

  /** Throws an {@link InvalidException} for a lane's last slot. */
  public SlotId next() {
    return new SlotId(lane, slot + 1);
  }

  @Override
  public int compareTo(SlotId other) {
    return lane != other.lane ? Integer.compare(lane, other.lane) : Long.compare(slot, other.slot);
  }

  @Override
  public void encode(Encoder out) {
    out.number(lane).number(slot);
  }

  public static SlotId decode(Decoder in) {
    return new SlotId(Genesis.decodeLane(in), in.number());
  }
}
