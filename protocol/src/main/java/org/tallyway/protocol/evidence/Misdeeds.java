package org.tallyway.protocol.evidence;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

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
   * What a missed demand settles if it costs a bond: a range its whole window, and an entry itself.
   * The entry's account is noted too, which alone settles nothing.
   */
  public static List<Hash> paidForBy(Demand missed) {
    return switch (missed) {
      case Demand.Inclusion _ -> List.of();
      case Demand.Range _ -> ofMissing(missed).stream().toList();
      case Demand.NthEntry asked ->
          ofMissing(asked).map(entry -> List.of(entry, ofAccount(asked))).orElse(List.of());
    };
  }

  /** From the fifth level, notes a conviction that paid for an entry before it was ever counted. */
  public static Hash ofPremature(Hash entry) {
    return Domain.CASE.hash(new Encoder().u8(0xf8).put(entry).toArray());
  }

  public static Optional<Demand.Range> missedRangeOf(Conviction conviction) {
    return conviction
        .facts()
        .demand()
        .flatMap(
            open ->
                open.demand() instanceof Demand.Range range
                    ? Optional.of(range)
                    : Optional.empty());
  }

  /** From the fifth level, notes the missed range whose stretch this lost bond pays for. */
  public static Hash ofStretch(long bond) {
    return Domain.CASE.hash(new Encoder().u8(0xf7).number(bond).toArray());
  }

  public static Hash ofAccount(Demand.NthEntry asked) {
    return Domain.CASE.hash(new Encoder().u8(0xfb).number(asked.lane()).put(asked.tag()).toArray());
  }

  /**
   * From the fifth level, what a receipt outside every window settles in place of its case id. That
   * leaves out the signature, so a retired key could sign the same batch and be convicted for free.
   */
  public static Optional<Hash> ofSignature(Evidence evidence) {
    return evidence instanceof Evidence.ReceiptOutsideWindow(PublicPart part)
        ? Optional.of(Domain.CASE.hash(new Encoder().u8(0xf9).put(part.batch()).toArray()))
        : Optional.empty();
  }

  /** The id of a stray batch: of its header, and from the fifth level of its signature too. */
  public static Hash ofStray(Wire batch) {
    return Domain.CASE.hash(new Encoder().u8(0xfa).put(batch).toArray());
  }

  /** The receipts that the conviction rests on, and that lie in no reservation. */
  public static List<PublicPart> strayPartsOf(Conviction conviction) {
    Stream<PublicPart> parts =
        switch (conviction.evidence()) {
          case Evidence.MissedSeal _, Evidence.MissedDemand _ -> Stream.empty();
          case Evidence.DoubleReceipt(var first, var second) -> Stream.of(first, second);
          case Evidence.ReceiptContradictsSeal(var part, _) -> Stream.of(part);
          case Evidence.ReceiptOutsideWindow(var part) -> Stream.of(part);
          case Evidence.MalformedLeaf(var leaf) -> signed(leaf);
          case Evidence.OrdinalMisuse(var earlier, var later) ->
              Stream.concat(signed(earlier), signed(later));
          case Evidence.CountTooLow(_, var higher) -> signed(higher);
        };
    return parts
        .filter(
            part -> Judge.isOutside(part, conviction.facts().window(part.lane(), part.window())))
        .toList();
  }

  private static Stream<PublicPart> signed(Witness witness) {
    return witness instanceof Witness.SignedLeaf(PublicPart part)
        ? Stream.of(part)
        : Stream.empty();
  }

  /**
   * Equal for all demands for one entry, whichever seal they name, and for all that ask for slots
   * of one window. Empty for a demand that only a count can answer, since that is always to be had.
   */
  public static Optional<Hash> ofMissing(Demand demand) {
    Optional<Encoder> id =
        switch (demand) {
          case Demand.Inclusion(PublicPart part) -> Optional.of(window(part.lane(), part.window()));
          case Demand.Range(int lane, long firstSlot, _) ->
              Optional.of(window(lane, Windows.windowOf(firstSlot)));
          case Demand.NthEntry(int lane, Hash tag, long ordinal, _, _) ->
              Optional.of(new Encoder().u8(0xfd).number(lane).put(tag).number(ordinal))
                  .filter(_ -> ordinal < Decoder.MAX_NUMBER);
        };
    return id.map(its -> Domain.CASE.hash(its.toArray()));
  }

  /** What {@link #ofMissing} gives for a demand for this receipt's entry. */
  public static Optional<Hash> ofEntryOf(PublicPart part) {
    return Leaf.wellFormed(part.leafBytes(), part.slot())
        .flatMap(
            leaf -> ofMissing(new Demand.NthEntry(part.lane(), leaf.tag(), leaf.ordinal(), 0)));
  }

  private static Encoder window(int lane, long window) {
    return new Encoder().u8(0xfc).number(lane).number(window);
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
