package org.tallyway.protocol;

import java.util.List;
import java.util.Optional;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.OpenDemand;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.evidence.Witness;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;

/** Each way to cheat in lane 0 of a {@link Model}, with the evidence that it leaves. */
public enum Cheat {
  NEVER_SEALS,
  SEALS_LATE,
  IGNORES_DEMAND,
  SIGNS_SLOT_TWICE,
  VOIDS_RECEIPT,
  ALTERS_LEAF,
  SIGNS_UNRESERVED_WINDOW,
  GUESSES_BLOCK_HASH,
  SIGNS_PAST_WINDOW_END,
  SIGNS_ORDINAL_ZERO,
  SEALS_WRONG_SLOT,
  SEALS_VOID_AMONG_USED,
  REUSES_ORDINAL,
  LEAVES_OUT_OF_COUNT,
  LOWERS_COUNT;

  public Evidence commit(Model model) {
    ModelLane lane = model.lane(0);
    ReservedWindow open = lane.open();
    PublicPart part = lane.issue("VICTIM");
    Leaf leaf = part.leaf();
    Bytes altered =
        new Leaf(leaf.slot(), leaf.tag(), leaf.ordinal(), Hash.random(model.random)).bytes();
    return switch (this) {
      case NEVER_SEALS, SEALS_LATE -> {
        model.timeMs = open.deadlineMs() + 1;
        if (this == SEALS_LATE) {
          lane.seal();
        }
        yield new Evidence.MissedSeal(0, open.window());
      }
      case IGNORES_DEMAND -> {
        OpenDemand demand = model.open(new Demand.Inclusion(part));
        model.timeMs = demand.deadlineMs() + 1;
        model.height = demand.deadlineHeight() + 1;
        yield new Evidence.MissedDemand(demand.demand().id());
      }
      case SIGNS_SLOT_TWICE ->
          new Evidence.DoubleReceipt(
              part,
              lane.sign(open.window(), open.blockHash(), leaf.slot(), List.of(altered)).getFirst());
      case VOIDS_RECEIPT -> {
        lane.openLeaves.removeLast();
        lane.seal();
        yield new Evidence.ReceiptContradictsSeal(part, Optional.empty());
      }
      case ALTERS_LEAF ->
          new Evidence.ReceiptContradictsSeal(
              part, Optional.of(sealInstead(lane, altered).proof()));
      case SIGNS_UNRESERVED_WINDOW ->
          new Evidence.ReceiptOutsideWindow(
              lane.sign(
                      open.window() + 1,
                      open.blockHash(),
                      leaf.slot() + Windows.SIZE,
                      List.of(altered))
                  .getFirst());
      case GUESSES_BLOCK_HASH ->
          new Evidence.ReceiptOutsideWindow(
              lane.sign(open.window(), Hash.ZERO, leaf.slot(), List.of(altered)).getFirst());
      case SIGNS_PAST_WINDOW_END ->
          new Evidence.ReceiptOutsideWindow(
              lane.sign(
                      open.window(),
                      open.blockHash(),
                      Windows.firstSlot(open.window() + 1) - 1,
                      List.of(altered, altered))
                  .getFirst());
      case SIGNS_ORDINAL_ZERO ->
          new Evidence.MalformedLeaf(
              new Witness.SignedLeaf(
                  lane.sign(
                          open.window(),
                          open.blockHash(),
                          leaf.slot(),
                          List.of(new Leaf(leaf.slot(), leaf.tag(), 0, leaf.commitment()).bytes()))
                      .getFirst()));
      case SEALS_WRONG_SLOT ->
          new Evidence.MalformedLeaf(
              sealInstead(
                  lane, new Leaf(leaf.slot() + 1, leaf.tag(), 1, leaf.commitment()).bytes()));
      case SEALS_VOID_AMONG_USED ->
          new Evidence.MalformedLeaf(sealInstead(lane, Windows.VOID_LEAF));
      case REUSES_ORDINAL -> {
        lane.counts.remove(leaf.tag());
        PublicPart again = lane.issue("VICTIM");
        lane.seal();
        yield new Evidence.OrdinalMisuse(
            new Witness.SignedLeaf(part), lane.sealedLeaf(again.slot()));
      }
      case LEAVES_OUT_OF_COUNT ->
          new Evidence.CountTooLow(sealWithout(lane, leaf.tag()), new Witness.SignedLeaf(part));
      case LOWERS_COUNT -> {
        Witness honest = lane.sealedCount(lane.seal().window(), leaf.tag());
        yield new Evidence.CountTooLow(sealWithout(lane, leaf.tag()), honest);
      }
    };
  }

  private static Witness.SealedLeaf sealInstead(ModelLane lane, Bytes leaf) {
    long slot = lane.nextSlot() - 1;
    lane.openLeaves.set(Windows.indexOf(slot), leaf);
    lane.seal();
    return lane.sealedLeaf(slot);
  }

  private static Witness.SealedCount sealWithout(ModelLane lane, Hash tag) {
    lane.counts.remove(tag);
    return lane.sealedCount(lane.seal().window(), tag);
  }
}
