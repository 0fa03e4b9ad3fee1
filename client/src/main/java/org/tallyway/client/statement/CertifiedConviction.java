package org.tallyway.client.statement;

import java.util.Optional;
import java.util.stream.Stream;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.evidence.Misdeeds;
import org.tallyway.protocol.evidence.Witness;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;

/** A conviction, and the certificate that it is proven under. */
public record CertifiedConviction(Certificate certificate, Proven<Conviction> proven)
    implements Wire {
  public static CertifiedConviction decode(Decoder in) {
    return new CertifiedConviction(Certificate.decode(in), Proven.decode(in, Conviction::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.put(certificate).put(proven);
  }

  /** The conviction, which is not verified here. */
  public Conviction conviction() {
    return proven.item();
  }

  /** Whether the evidence holds a receipt, leaf, count or demand about this account. */
  public boolean names(Hash tag) {
    return tags().anyMatch(tag::equals);
  }

  /** Some slots of one lane. */
  record Slots(int lane, long first, long count) {}

  /**
   * The window that the operator withheld, or sealed late. Neither offence names an account, and a
   * watch demands only the first few of the entries that it lacks.
   */
  Optional<Slots> heldUp() {
    return cited()
        .map(
            its ->
                new Slots(
                    its.lane(), Windows.firstSlot(Windows.windowOf(its.first())), Windows.SIZE));
  }

  /** The slots that the evidence cites. Files of releases up to 0.3.0 went by these alone. */
  Optional<Slots> cited() {
    if (conviction().evidence() instanceof Evidence.MissedSeal) {
      var charge = conviction().charge();
      return Optional.of(
          new Slots(charge.lane(), Windows.firstSlot(charge.window()), Windows.SIZE));
    }
    return Misdeeds.missedRangeOf(conviction())
        .map(range -> new Slots(range.lane(), range.firstSlot(), range.count()));
  }

  /** The accounts that the evidence names. */
  public Stream<Hash> tags() {
    return switch (conviction().evidence()) {
      case Evidence.MissedSeal _ -> Stream.empty();
      case Evidence.MissedDemand _ ->
          conviction().facts().demand().stream().flatMap(open -> tagOf(open.demand()));
      case Evidence.DoubleReceipt(PublicPart first, PublicPart second) ->
          Stream.concat(tagOf(first), tagOf(second));
      case Evidence.ReceiptContradictsSeal(PublicPart part, Optional<WindowProof> sealed) ->
          Stream.concat(
              tagOf(part),
              sealed.flatMap(proof -> proof.at(Windows.indexOf(part.slot()))).stream()
                  .flatMap(placed -> tagOf(placed.leaf())));
      case Evidence.ReceiptOutsideWindow(PublicPart part) -> tagOf(part);
      case Evidence.MalformedLeaf(Witness.OfLeaf leaf) -> tagOf(leaf.leafBytes());
      case Evidence.OrdinalMisuse(_, Witness.OfLeaf later) -> tagOf(later.leafBytes());
      case Evidence.CountTooLow(Witness.SealedCount count, _) -> Stream.of(count.proof().tag());
    };
  }

  private static Stream<Hash> tagOf(Demand demand) {
    return switch (demand) {
      case Demand.Inclusion(PublicPart part) -> tagOf(part);
      case Demand.NthEntry asked -> Stream.of(asked.tag());
      case Demand.Range _ -> Stream.empty();
    };
  }

  private static Stream<Hash> tagOf(PublicPart part) {
    return tagOf(part.leafBytes());
  }

  /** A leaf with a false slot or ordinal still names its account. */
  private static Stream<Hash> tagOf(Bytes leaf) {
    try {
      return Stream.of(Decoder.parse(leaf.array(), Leaf::decode).tag());
    } catch (InvalidException noLeafAtAll) {
      return Stream.empty();
    }
  }
}
