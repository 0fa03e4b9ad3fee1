package org.tallyway.log.windows;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What the ledger knows of a lane's slots. Any thread may ask, and no future fails. */
@FunctionalInterface
public interface Claims {
  /**
   * Whether some payment has gone to a bank.
   *
   * @param slot one such slot, and a low one
   */
  record Word(Optional<Long> slot) {
    public static final Word NONE = new Word(Optional.empty());
  }

  /** About the slots from one on. Empty if some shard gives no answer. */
  CompletableFuture<Optional<Word>> from(long slot);
}
