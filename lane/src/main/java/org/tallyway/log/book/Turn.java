package org.tallyway.log.book;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongFunction;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.spend.OutcomeRule;

/**
 * A moment at which a bank's queue had moved on as far as one payout, so that those behind it were
 * only waiting their turn.
 *
 * @param hurried whether that was the queue of instant payouts, which no file holds up
 * @param sinceUtcMs when that payout had joined the queue
 * @param witness the slot whose acceptance showed that, unless the bank had settled it
 * @param movement that of its bank, up to this moment
 */
public record Turn(
    long slot,
    boolean hurried,
    long sinceUtcMs,
    long utcMs,
    OptionalLong witness,
    Movement movement) {
  /** For each bank. Its three queues together make fewer within one age limit. */
  static final int KEPT = 4 * PayoutRules.TURNS_IN_AGE_LIMIT;

  /** Oldest first. */
  static List<Turn> of(KeyValue store, String bank) {
    byte[] stored = store.get(key(bank));
    return stored == null ? List.of() : Decoder.parse(stored, Turn::decodeAll);
  }

  /** Any with a later time was dated by a wrong clock, and goes. */
  void addTo(Batch write, KeyValue store, String bank) {
    List<Turn> all = new ArrayList<>(of(store, bank));
    all.removeIf(other -> other.utcMs > utcMs);
    all.add(this);
    put(write, bank, all.subList(Math.max(0, all.size() - KEPT), all.size()));
  }

  /**
   * Takes back the first turn whose witness the bank gave back, as for want of funds, and the later
   * ones that may end likewise. Says whether there was one.
   */
  static boolean takeBack(
      Batch write, KeyValue store, String bank, LongFunction<PaymentOutcome> outcomeOf) {
    List<Turn> kept = new ArrayList<>();
    boolean givenBack = false;
    for (Turn turn : of(store, bank)) {
      PaymentOutcome outcome =
          turn.witness.stream().mapToObj(outcomeOf).findAny().orElse(PaymentOutcome.PAID);
      if (outcome == PaymentOutcome.NOT_SENT || outcome == PaymentOutcome.CANCELLED) {
        givenBack = true;
      } else if (!givenBack || OutcomeRule.hasEnded(outcome)) {
        kept.add(turn);
      }
    }
    if (givenBack) {
      put(write, bank, kept);
    }
    return givenBack;
  }

  private static void put(Batch write, String bank, List<Turn> turns) {
    Wire all =
        out -> {
          out.list(
              turns,
              (to, turn) ->
                  to.number(turn.slot)
                      .bool(turn.hurried)
                      .number(turn.sinceUtcMs)
                      .number(turn.utcMs));
          turns.forEach(turn -> out.list(turn.witness.stream().boxed().toList(), Encoder::number));
          turns.forEach(turn -> out.put(turn.movement));
        };
    write.put(key(bank), all.toBytes());
  }

  /** The witnesses and movements come last, since release 0.3.0 stored none. */
  private static List<Turn> decodeAll(Decoder in) {
    List<Turn> turns = new ArrayList<>(in.list(KEPT, Turn::decode));
    if (in.remaining() > 0) {
      turns.replaceAll(
          turn ->
              new Turn(
                  turn.slot,
                  turn.hurried,
                  turn.sinceUtcMs,
                  turn.utcMs,
                  in.list(1, Decoder::number).stream().mapToLong(Long::longValue).findAny(),
                  turn.movement));
    }
    if (in.remaining() > 0) {
      turns.replaceAll(
          turn ->
              new Turn(
                  turn.slot,
                  turn.hurried,
                  turn.sinceUtcMs,
                  turn.utcMs,
                  turn.witness,
                  Movement.decode(in)));
    }
    return turns;
  }

  private static Turn decode(Decoder in) {
    return new Turn(
        in.number(), in.bool(), in.number(), in.number(), OptionalLong.empty(), Movement.UNBROKEN);
  }

  private static byte[] key(String bank) {
    return Keys.TURNS.begin(new Encoder()).text(bank).toArray();
  }
}
