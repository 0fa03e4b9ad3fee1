package org.tallyway.reconcile;

import java.util.Optional;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Entry;

/** Opens one bank's sealed decisions. A body commits to its key, so no wrong key opens it. */
record Opener(BankKey key, Books books) {
  Hash tagOf(String account) {
    return key.passbook(account).tag();
  }

  boolean isFor(String account, Entry entry) {
    return tagOf(account).equals(entry.leaf().tag());
  }

  /** A statement's account as the slot's decision writes it, if it is that one. */
  String inFull(String account, SlotId slot, Entry entry) {
    if (isFor(account, entry)) {
      return account;
    }
    String number = PayeeAccounts.numberOf(account);
    return (isFor(number, entry) ? byAccount(number, entry) : byLoggedKey(slot))
        .filter(decided -> PayeeAccounts.isAccountOf(decided, account))
        .map(Decision::account)
        .orElse(account);
  }

  Optional<Entry> entry(SlotId slot) {
    return slot.lane() < books.lanes()
            && books.logged(slot) instanceof Books.Logged.Sealed(var entry, var _)
        ? entry
        : Optional.empty();
  }

  /** Whether a slot went to this bank, and is for the line's account. */
  boolean opens(SlotId slot, Booking line) {
    return books.handOver(slot).isPresent() && byLine(line, slot).isPresent();
  }

  /** Whether a slot went to this bank, and holds just what was booked. */
  boolean agrees(SlotId slot, Booking line) {
    return books.handOver(slot).isPresent()
        && byLine(line, slot)
            .filter(its -> its.currency().equals(line.currency()) && line.isFor(its.amountMinor()))
            .isPresent();
  }

  Optional<Decision> byAccount(String account, Entry entry) {
    return entry.open(key.passbook(account).bodyKey(entry.body().salt()));
  }

  /** By the line's account, or by the log's key if it has none. */
  Optional<Decision> byLine(Booking line, SlotId slot) {
    return line.account().isEmpty()
        ? byLoggedKey(slot)
        : entry(slot).flatMap(entry -> byAccount(inFull(line.account(), slot, entry), entry));
  }

  /** For a decision whose account the statement does not give. */
  Optional<Decision> byLoggedKey(SlotId slot) {
    return entry(slot)
        .flatMap(
            entry ->
                books
                    .lockedKey(slot)
                    .flatMap(locked -> entry.open(key.lock(locked, entry.leaf().commitment()))));
  }
}
