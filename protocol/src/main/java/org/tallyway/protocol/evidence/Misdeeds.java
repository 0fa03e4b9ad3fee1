package org.tallyway.protocol.evidence;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;

/**
 * Says when two pieces of evidence show one misdeed. Their case ids must be equal, but for three
 * offences that id names only a slot, and a crooked operator can sign that slot under any window.
 * Those must also charge the same reserved window, or rest on the same signed batches.
 */
public final class Misdeeds {
  private Misdeeds() {}

  /** The evidence is a repeat if a conviction has settled any of these. */
  public static List<Hash> idsOf(Evidence evidence) {
    return ids(evidence, true);
  }

  /** A window that nobody has reserved has no bond yet, so only the signed batches are settled. */
  public static List<Hash> settledBy(Conviction conviction) {
    Charge charge = conviction.charge();
    return ids(
        conviction.evidence(),
        conviction.facts().windows().stream()
            .anyMatch(
                cited -> cited.window() == charge.window() && cited.reservation().isPresent()));
  }

  /**
   * Equal for all demands for one entry, whichever seal they name. Empty for a demand that only a
   * count can answer, since a count is always to be had.
   */
  public static Optional<Hash> ofMissingEntry(Demand demand) {
    return demand instanceof Demand.NthEntry(int lane, Hash tag, long ordinal, _)
            && ordinal < Decoder.MAX_NUMBER
        ? Optional.of(
            Domain.CASE.hash(
                new Encoder().u8(0xfd).number(lane).put(tag).number(ordinal).toArray()))
        : Optional.empty();
  }

  private static List<Hash> ids(Evidence evidence, boolean byWindow) {
    List<Witness.OfLeaf> charged =
        switch (evidence) {
          case Evidence.DoubleReceipt(PublicPart first, PublicPart second) ->
              List.of(new Witness.SignedLeaf(first), new Witness.SignedLeaf(second));
          case Evidence.MalformedLeaf(Witness.OfLeaf leaf) -> List.of(leaf);
          case Evidence.OrdinalMisuse(_, Witness.OfLeaf later) -> List.of(later);
          case Evidence.MissedSeal _,
              Evidence.MissedDemand _,
              Evidence.ReceiptContradictsSeal _,
              Evidence.ReceiptOutsideWindow _,
              Evidence.CountTooLow _ ->
              List.of();
        };
    Hash caseId = evidence.caseId();
    if (charged.isEmpty()) {
      return List.of(caseId);
    }
    Stream.Builder<Encoder> ids = Stream.builder();
    if (byWindow) {
      ids.add(new Encoder().u8(0xff).put(caseId).number(charged.getFirst().window()));
    }
    List<byte[]> batches =
        charged.stream()
            .filter(Witness.SignedLeaf.class::isInstance)
            .map(leaf -> ((Witness.SignedLeaf) leaf).part().header().toBytes())
            .sorted(Arrays::compare)
            .toList();
    if (!batches.isEmpty()) {
      ids.add(new Encoder().u8(0xfe).put(caseId).list(batches, Encoder::raw));
    }
    return ids.build().map(id -> Domain.CASE.hash(id.toArray())).toList();
  }
}
