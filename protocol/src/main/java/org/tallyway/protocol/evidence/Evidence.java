package org.tallyway.protocol.evidence;

import java.util.Optional;
import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** A charge against the operator. It shows nothing until {@link Judge} has accepted it. */
public sealed interface Evidence extends Wire {
  record MissedSeal(int lane, long window) implements Evidence {}

  record MissedDemand(Hash demandId) implements Evidence {}

  record DoubleReceipt(PublicPart first, PublicPart second) implements Evidence {}

  /** {@code sealed} proves what is in the slot. A slot past the used ones needs no proof. */
  record ReceiptContradictsSeal(PublicPart part, Optional<WindowProof> sealed)
      implements Evidence {}

  record ReceiptOutsideWindow(PublicPart part) implements Evidence {}

  record MalformedLeaf(Witness.OfLeaf leaf) implements Evidence {}

  /** {@code earlier} has the lower slot, or is a count under an earlier seal of the same bond. */
  record OrdinalMisuse(Witness earlier, Witness.OfLeaf later) implements Evidence {}

  record CountTooLow(Witness.SealedCount count, Witness higher) implements Evidence {}

  default Offence offence() {
    return switch (this) {
      case MissedSeal _ -> Offence.MISSED_SEAL;
      case MissedDemand _ -> Offence.MISSED_DEMAND;
      case DoubleReceipt _ -> Offence.DOUBLE_RECEIPT;
      case ReceiptContradictsSeal _ -> Offence.RECEIPT_CONTRADICTS_SEAL;
      case ReceiptOutsideWindow _ -> Offence.RECEIPT_OUTSIDE_WINDOW;
      case MalformedLeaf _ -> Offence.MALFORMED_LEAF;
      case OrdinalMisuse _ -> Offence.ORDINAL_MISUSE;
      case CountTooLow _ -> Offence.COUNT_TOO_LOW;
    };
  }

  /** Equal for all proofs of one misdeed. {@link Misdeeds} tells apart those that share it. */
  default Hash caseId() {
    Encoder out = new Encoder().choice(offence());
    switch (this) {
      case MissedSeal(int lane, long window) -> out.number(lane).number(window);
      case MissedDemand(Hash demandId) -> out.put(demandId);
      case DoubleReceipt(PublicPart first, _) -> out.number(first.lane()).number(first.slot());
      case ReceiptContradictsSeal(PublicPart part, _) ->
          out.number(part.lane()).number(part.slot()).bytes(part.leafBytes());
      case ReceiptOutsideWindow(PublicPart part) -> out.put(part.header());
      case MalformedLeaf(Witness.OfLeaf leaf) -> out.number(leaf.lane()).number(leaf.slot());
      case OrdinalMisuse(_, Witness.OfLeaf later) -> out.number(later.lane()).number(later.slot());
      case CountTooLow(Witness.SealedCount count, _) ->
          out.number(count.lane()).number(count.window()).put(count.proof().tag());
    }
    return Domain.CASE.hash(out.toArray());
  }

  @Override
  default void encode(Encoder out) {
    out.choice(offence());
    switch (this) {
      case MissedSeal(int lane, long window) -> out.number(lane).number(window);
      case MissedDemand(Hash demandId) -> out.put(demandId);
      case DoubleReceipt(PublicPart first, PublicPart second) -> out.put(first).put(second);
      case ReceiptContradictsSeal(PublicPart part, Optional<WindowProof> sealed) ->
          out.put(part).optional(sealed);
      case ReceiptOutsideWindow(PublicPart part) -> out.put(part);
      case MalformedLeaf(Witness.OfLeaf leaf) -> out.put(leaf);
      case OrdinalMisuse(Witness earlier, Witness.OfLeaf later) -> out.put(earlier).put(later);
      case CountTooLow(Witness.SealedCount count, Witness higher) -> out.put(count).put(higher);
    }
  }

  static Evidence decode(Decoder in) {
    return switch (in.choice(Offence.values())) {
      case MISSED_SEAL -> new MissedSeal(Genesis.decodeLane(in), Windows.decodeWindow(in));
      case MISSED_DEMAND -> new MissedDemand(Hash.decode(in));
      case DOUBLE_RECEIPT -> new DoubleReceipt(PublicPart.decode(in), PublicPart.decode(in));
      case RECEIPT_CONTRADICTS_SEAL ->
          new ReceiptContradictsSeal(PublicPart.decode(in), in.optional(WindowProof::decode));
      case RECEIPT_OUTSIDE_WINDOW -> new ReceiptOutsideWindow(PublicPart.decode(in));
      case MALFORMED_LEAF -> new MalformedLeaf(Witness.decode(in, Witness.OfLeaf.class));
      case ORDINAL_MISUSE ->
          new OrdinalMisuse(Witness.decode(in), Witness.decode(in, Witness.OfLeaf.class));
      case COUNT_TOO_LOW ->
          new CountTooLow(Witness.decode(in, Witness.SealedCount.class), Witness.decode(in));
    };
  }
}
