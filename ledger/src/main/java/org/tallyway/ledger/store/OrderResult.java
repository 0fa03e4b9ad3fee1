package org.tallyway.ledger.store;

import java.util.ArrayList;
import java.util.List;
import org.tallyway.ledgerapi.ShardFreezes;
import org.tallyway.protocol.decision.RecordCipher;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Act;
import org.tallyway.runtime.store.ActList;

/**
 * What an order did to a shard. Only this is kept for a rollback, and never the order: one that met
 * a grant would succeed on a copy that lacks the grant. No result lifts a {@link Bar}.
 */
public sealed interface OrderResult extends Wire {
  /** The first link. What the shard was ordered before is in no chain. */
  record Begun() implements OrderResult {}

  record FreezesTaken(ShardFreezes.Offer offer) implements OrderResult {}

  /** In slots. It bounds what a few damaged bytes can make a reader allocate. */
  int LONGEST_STRETCH = 256;

  record ActRecorded(ActList.Placed placed) implements OrderResult {}

  /**
   * A resumption did not get every order back.
   *
   * @param freezes whether a freeze may be among those lost
   * @param windows for each lane, how many may have lost a cancellation or a parking
   */
  record SomeLost(boolean freezes, List<Long> windows) implements OrderResult {}

  /**
   * The shard has first heard of one of the {@link LatePayers}. A replayed cancellation must wait
   * for that bank's word, also on a backup from before.
   */
  record LatePayerAdded(String bank) implements OrderResult {}

  /** {@code slots} are in order. */
  record SlotsChanged(Change change, List<SlotId> slots) implements OrderResult {}

  /** The order is part of the format. */
  enum Change {
    PARKED,
    UNPARKED,
    /** A cancellation met an attempt or a bar, and is only remembered. */
    CANCELLING,
    NO_LONGER_CANCELLING,
    CANCELLED
  }

  default boolean concernsFreezes() {
    return switch (this) {
      case Begun _, FreezesTaken _ -> true;
      case SomeLost lost -> lost.freezes();
      case ActRecorded _, SlotsChanged _, LatePayerAdded _ -> false;
    };
  }

  @Override
  default void encode(Encoder out) {
    switch (this) {
      case Begun _ -> out.u8(0);
      case FreezesTaken(var offer) -> out.u8(1).put(offer);
      case ActRecorded(var placed) ->
          out.u8(2).number(placed.place()).bytes(RecordCipher.padded(placed.act().toBytes()));
      case SomeLost(var freezes, var windows) ->
          out.u8(3).bool(freezes).list(windows, Encoder::number);
      case SlotsChanged(var change, var slots) -> writeStretches(out.u8(4).choice(change), slots);
      case LatePayerAdded(var bank) -> out.u8(5).text(bank);
    }
  }

  static OrderResult decode(Decoder in) {
    return switch (in.u8()) {
      case 0 -> new Begun();
      case 1 -> new FreezesTaken(ShardFreezes.Offer.decode(in));
      case 2 ->
          new ActRecorded(
              new ActList.Placed(
                  in.number(),
                  Decoder.parse(
                      RecordCipher.unpadded(in.bytes(in.remaining()).array()), Act::decode)));
      case 3 -> new SomeLost(in.bool(), in.list(Genesis.MAX_LANES, Decoder::number));
      case 4 -> new SlotsChanged(in.choice(Change.values()), readStretches(in));
      case 5 -> new LatePayerAdded(in.text(Genesis.MAX_NAME_BYTES));
      default -> throw new InvalidException("unknown result of an order");
    };
  }

  /** A batch's slots lie side by side, so they take a few bytes for each run's worth. */
  private static void writeStretches(Encoder out, List<SlotId> slots) {
    for (int first = 0, end = 1; first < slots.size(); first = end++) {
      while (end < slots.size()
          && end - first < LONGEST_STRETCH
          && slots.get(end).follows(slots.get(end - 1))) {
        end++;
      }
      out.number(end - first).put(slots.get(first));
    }
    out.number(0);
  }

  private static List<SlotId> readStretches(Decoder in) {
    var slots = new ArrayList<SlotId>();
    for (int length = in.number(LONGEST_STRETCH); length > 0; length = in.number(LONGEST_STRETCH)) {
      SlotId first = SlotId.decode(in);
      for (long i = 0; i < length; i++) {
        slots.add(new SlotId(first.lane(), first.slot() + i));
      }
    }
    return slots;
  }
}
