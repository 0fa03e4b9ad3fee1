package org.tallyway.ledger.store;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * Of each payment, the latest word that its bank has given {@link Return#inTurn in turn}. Several
 * gateways tell those words, again and again and in any order.
 */
final class BankTurns {
  private record Turn(long number, boolean isReturn) implements Wire {
    @Override
    public void encode(Encoder out) {
      out.number(number).bool(isReturn);
    }

    static Turn decode(Decoder in) {
      return new Turn(in.number(), in.bool());
    }
  }

  private final KeyValue store;
  private final Map<SlotId, Turn> unwritten = new TreeMap<>();

  BankTurns(KeyValue store) {
    this.store = store;
  }

  /**
   * Notes a word's turn, and says whether the word counts. A bank takes back only a return of its
   * own, and none that a person or a statement has recorded.
   */
  boolean admit(Return word, MoneyBack before) {
    boolean isReturn = word.extent() instanceof Return.Whole;
    if (word.turn().isEmpty()) {
      // The return that goes with an execution has no turn, and may be held up on its way.
      boolean mayBeOvertaken = isReturn && !word.bank().isEmpty() && word.listing().isEmpty();
      return !mayBeOvertaken || lastOf(word.slot()).isEmpty();
    }
    Optional<Turn> last = lastOf(word.slot());
    long number = word.turn().getAsLong();
    if (last.isPresent() && last.get().number() >= number) {
      return false;
    }
    unwritten.put(word.slot(), new Turn(number, isReturn));
    return isReturn || last.map(Turn::isReturn).orElse(before.told().whole());
  }

  private Optional<Turn> lastOf(SlotId slot) {
    return Optional.ofNullable(unwritten.get(slot))
        .or(
            () ->
                Optional.ofNullable(store.get(keyOf(slot)))
                    .map(stored -> Decoder.parse(stored, Turn::decode)));
  }

  void writeTo(Batch batch) {
    unwritten.forEach((slot, turn) -> batch.put(keyOf(slot), turn.toBytes()));
    unwritten.clear();
  }

  private static byte[] keyOf(SlotId slot) {
    return Keys.BANK_TURN.of(slot.lane(), slot.slot());
  }
}
