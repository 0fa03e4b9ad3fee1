package org.tallyway.reconcile;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.tallyway.ledgerapi.HandOvers;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Entry;

/** What the log and the ledger hold. Calls block, and are quickest in slot order. */
public interface Books {
  /** A slot, as the log has it. */
  sealed interface Logged {
    /** Empty if the seal holds no decision there. */
    record Sealed(Optional<Entry> entry, Instant sealedAt) implements Logged {}

    record NotSealed() implements Logged {}
  }

  /** How many lanes the board has now, which a trust file may not know. */
  int lanes();

  /** The first slot of a lane that no receipt can have yet. */
  long endSlot(int lane);

  Logged logged(SlotId slot);

  /** The ledger's record of the slot, if its receipt went to this bank. */
  Optional<HandOvers.Item> handOver(SlotId slot);

  /** The ledger's record of the slot, if it is executed, whether or not it knows at which bank. */
  Optional<HandOvers.Item> executedAtAnyBank(SlotId slot);

  /**
   * Visits the payments of any bank whose returns have changed after a cursor, and gives the next.
   * The empty cursor is before all changes.
   */
  String forEachChangeOfReturns(int lane, String after, Consumer<SlotId> visitor);

  /**
   * Visits the time of the seal for the payments, at any bank, that were executed after a cursor,
   * and gives the next. The empty cursor is before all.
   */
  String forEachExecution(int lane, String after, Consumer<Instant> visitor);

  /** The references in a gateway's file to this bank, or none if no gateway lists them. */
  List<String> referencesIn(String file);

  /** The key to a slot's decision, locked with its bank's key, if the log gives one. */
  Optional<Hash> lockedKey(SlotId slot);

  /** Visits all that went to this bank from the lane's windows that were sealed in a period. */
  void forEachHandOver(int lane, Period period, Consumer<HandOvers.Item> visitor);

  /** The same from a slot up to but not {@code endSlot}. */
  void forEachHandOver(SlotId from, long endSlot, Consumer<HandOvers.Item> visitor);

  /**
   * The same, by period, for the slots that were ruled on after a rollback, and so have no bank.
   */
  void forEachRuling(int lane, Period period, Consumer<HandOvers.Item> visitor);
}
