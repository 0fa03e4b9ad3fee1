package org.tallyway.reconcile;

import java.util.Optional;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Entry;

/** Opens one bank's sealed decisions. A body commits to its key, so no wrong key opens it. */
record Opener(BankKey key, Books books) {
  boolean isFor(String account, Entry entry) {
    return key.passbook(account).tag().equals(entry.leaf().tag());
  }

  Optional<Decision> byAccount(String account, Entry entry) {
    return entry.open(key.passbook(account).bodyKey(entry.body().salt()));
  }

  /** By the line's account, or by the log's key if it has none. */
  Optional<Decision> byLine(Booking line, SlotId slot, Entry entry) {
    return line.account().isEmpty() ? byLoggedKey(slot, entry) : byAccount(line.account(), entry);
  }

  /** For a decision whose account the statement does not give. */
  Optional<Decision> byLoggedKey(SlotId slot, Entry entry) {
    return books
        .lockedKey(slot)
        .flatMap(locked -> entry.open(key.lock(locked, entry.leaf().commitment())));
  }
}
