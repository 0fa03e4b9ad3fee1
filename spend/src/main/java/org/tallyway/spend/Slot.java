package org.tallyway.spend;

import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.crypto.Hash;

/**
 * One slot of the ledger's replicated record, as {@link LedgerRule} reads and changes it. One
 * object can stand for each slot of a batch in turn. Only that rule calls the methods that change
 * it.
 */
public interface Slot {
  ClaimState state();

  /**
   * The leaf that the slot is tied to. An open slot has none, nor has one that shrank once checked.
   */
  @Nullable Hash leaf();

  /** The latest attempt, while the slot has a leaf. */
  long attempt();

  /**
   * Whether a watch has begun to check the slot's window, so that only the seal says whose it is.
   */
  boolean isUnderSeal();

  /** Whether a rollback may have taken a claim away, and no person has said that there was none. */
  boolean isBarred();

  /** Records a new claim or a cancellation, in place of any earmark. */
  void take(ClaimState next, Hash leaf, long attempt, String bank);

  /** Changes the state alone. {@code OPEN} forgets the leaf too. */
  void become(ClaimState next);

  /** Records that this bank has executed the receipt, whatever was recorded before. */
  void correctToExecuted(String bank);

  void renumber(long attempt);

  void unbar();
}
