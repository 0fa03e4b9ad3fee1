package org.tallyway.ledger.store;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.tallyway.ledgerapi.Retelling;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * The banks that may execute what had ended unpaid, and for each the last generation in which the
 * shard is sure to have heard of all such payments.
 */
public final class LatePayers {
  private final History history;
  private final OrderChain orders;
  private final Map<String, Long> generations = new TreeMap<>();
  private boolean changed;

  LatePayers(KeyValue store, History history, OrderChain orders) {
    this.history = history;
    this.orders = orders;
    byte[] stored = store.get(Keys.LATE_PAYERS.first());
    if (stored != null) {
      Decoder.parse(stored, in -> in.list(in.remaining(), LatePayers::readBank))
          .forEach(bank -> generations.put(bank.getKey(), bank.getValue()));
    }
  }

  /** Whether this could change anything. */
  public boolean isNews(Retelling told) {
    return !generations.containsKey(told.bank()) || !told.equals(Retelling.offer(told.bank()));
  }

  /** Call it once the words themselves are applied. */
  public void heard(Retelling told) {
    if (!generations.containsKey(told.bank())) {
      orders.add(new OrderResult.LatePayerAdded(told.bank()));
    }
    generations.merge(told.bank(), Math.min(told.answers(), history.generation()), Math::max);
    changed = true;
  }

  /** The banks whose late executions a rollback may have taken away. */
  public List<String> awaited() {
    return generations.keySet().stream().filter(bank -> askOf(bank) != Retelling.NONE).toList();
  }

  /** The generation that a bank's retelling must answer, or {@link Retelling#NONE}. */
  public long askOf(String bank) {
    return generations.getOrDefault(bank, Retelling.NONE) < history.generation()
        ? history.generation()
        : Retelling.NONE;
  }

  void writeTo(Batch batch) {
    if (changed) {
      var out = new Encoder().u8(Wire.VERSION);
      out.list(
          List.copyOf(generations.entrySet()),
          (to, bank) -> to.text(bank.getKey()).number(bank.getValue()));
      batch.put(Keys.LATE_PAYERS.first(), out.toArray());
      changed = false;
    }
  }

  private static Map.Entry<String, Long> readBank(Decoder in) {
    return Map.entry(in.text(Genesis.MAX_NAME_BYTES), in.number());
  }
}
