package org.tallyway.ledger.store;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.tallyway.ledgerapi.ReturnsRead;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * The last {@link ReturnsRead} for each rail. It need not have the latest time: an earlier one only
 * makes a gateway read more, and corrects one that a wrong calendar gave.
 */
public final class ReturnsReadUntil {
  private final List<ReturnsRead> words = new ArrayList<>();
  private boolean changed;

  ReturnsReadUntil(KeyValue store) {
    byte[] stored = store.get(Keys.RETURNS_READ.first());
    if (stored != null) {
      words.addAll(Decoder.parse(stored, in -> in.list(Integer.MAX_VALUE, ReturnsRead::decode)));
    }
  }

  /** Gives the rail's time afterwards, or zero if it has none. */
  public long record(ReturnsRead word) {
    Predicate<ReturnsRead> ofRail =
        kept -> kept.bank().equals(word.bank()) && kept.rail() == word.rail();
    if (word.utcMillis() > 0) {
      words.removeIf(ofRail);
      words.add(word);
      changed = true;
    }
    return words.stream().filter(ofRail).mapToLong(ReturnsRead::utcMillis).findFirst().orElse(0);
  }

  void writeTo(Batch batch) {
    if (changed) {
      Wire all = out -> out.list(words);
      batch.put(Keys.RETURNS_READ.first(), all.toBytes());
      changed = false;
    }
  }
}
