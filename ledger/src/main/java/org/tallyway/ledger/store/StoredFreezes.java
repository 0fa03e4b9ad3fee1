package org.tallyway.ledger.store;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.tallyway.ledgerapi.Freezes;
import org.tallyway.ledgerapi.ShardFreezes;
import org.tallyway.ledgerapi.ShardFreezes.Lack;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/** One shard's freezes, and whether it may lack some. */
public final class StoredFreezes {
  private Freezes all = Freezes.NONE;
  private Lack lack = Lack.NONE;
  private boolean changed;

  StoredFreezes(KeyValue store) {
    byte[] stored = store.get(Keys.FREEZES.first());
    if (stored != null) {
      var both = Decoder.parse(stored, in -> Map.entry(Freezes.decode(in), Lack.decode(in)));
      all = both.getKey();
      lack = both.getValue();
    }
  }

  public Freezes all() {
    return all;
  }

  public Lack lack() {
    return lack;
  }

  /** Whether nothing more may leave for this bank. */
  public boolean stop(String bank) {
    return lack != Lack.NONE || all.stop(bank);
  }

  public boolean isNews(ShardFreezes.Offer offer) {
    return !all.covers(offer.freezes()) || lackAfter(offer) != lack;
  }

  void take(ShardFreezes.Offer offer) {
    all = all.with(offer.freezes());
    lack = lackAfter(offer);
    changed = true;
  }

  public void doubt(Lack why) {
    lack = Collections.max(List.of(lack, why));
    changed = true;
  }

  private Lack lackAfter(ShardFreezes.Offer offer) {
    return offer.mends().compareTo(lack) >= 0 ? Lack.NONE : lack;
  }

  void writeTo(Batch batch) {
    if (changed) {
      Wire both = out -> out.put(all).put(lack);
      batch.put(Keys.FREEZES.first(), both.toBytes());
      changed = false;
    }
  }
}
