package org.tallyway.reconcile;

import java.util.Optional;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.wire.InvalidException;

/** Opens one bank's sealed decisions. A body commits to its key, so no wrong key opens it. */
public record Opener(BankKey key, Books books) {
  boolean isFor(String account, Entry entry) {
    return key.passbook(account).tag().equals(entry.leaf().tag());
  }

  Optional<Decision> byAccount(String account, Entry entry) {
    return open(entry, key.passbook(account).bodyKey(entry.body().salt()));
  }

  /** By the line's account, or by the log's key if it has none. */
  Optional<Decision> byLine(Booking line, SlotId slot, Entry entry) {
    return line.account().isEmpty() ? byLoggedKey(slot, entry) : byAccount(line.account(), entry);
  }

  /** For a decision whose account the statement does not give. */
  public Optional<Decision> byLoggedKey(SlotId slot, Entry entry) {
    return books
        .lockedKey(slot)
        .flatMap(locked -> open(entry, key.lock(locked, entry.leaf().commitment())));
  }

  private static Optional<Decision> open(Entry entry, Hash bodyKey) {
    try {
      return Optional.of(entry.body().with(bodyKey).decrypt());
    } catch (InvalidException unreadable) {
      return Optional.empty();
    }
  }
}
