package org.tallyway.ledger.store;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.payment.Fate;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.spend.AttemptNumber;
import org.tallyway.spend.ClaimState;
import org.tallyway.spend.Slot;

/**
 * Shows the ledger's rule one slot of the store after another. Use it within one command or read.
 */
public final class StoredSlot implements Slot {
  private final ClaimStore store;
  private final long now;
  private SlotId id;
  private Page page;
  private boolean pageChanged;

  public StoredSlot(ClaimStore store, SlotId first, long now) {
    this.store = store;
    this.now = now;
    id = first;
    page = store.page(first.run());
  }

  /** Stands for another slot from now on. */
  public StoredSlot moveTo(SlotId next) {
    if (next.lane() != id.lane() || next.slot() / Run.SLOTS != page.run().number()) {
      page = store.page(next.run());
      pageChanged = false;
    }
    id = next;
    return this;
  }

  public SlotId id() {
    return id;
  }

  public @Nullable WholeClaim whole() {
    return page.whole(id.offset());
  }

  @Override
  public ClaimState state() {
    WholeClaim claim = whole();
    if (claim != null) {
      return claim.state();
    }
    Fate shrunk = page.shrunk(id.offset());
    return shrunk == null ? ClaimState.OPEN : ClaimState.of(shrunk);
  }

  @Override
  public @Nullable Hash leaf() {
    WholeClaim claim = whole();
    return claim == null ? null : claim.leaf();
  }

  @Override
  public long attempt() {
    return requireNonNull(whole()).attempt();
  }

  @Override
  public boolean isUnderSeal() {
    return store.isBegun(page.run());
  }

  @Override
  public boolean isBarred() {
    return store.bar().covers(id);
  }

  @Override
  public void take(ClaimState next, Hash leaf, long attempt, String bank) {
    store.earmarks().remove(id);
    put(new WholeClaim(leaf, next, attempt, bank, now, false), store.isChecked(page.run()));
  }

  @Override
  public void become(ClaimState next) {
    WholeClaim claim = whole();
    if (next == ClaimState.OPEN) {
      page.clear(id.offset());
      store.takeBacks().wanted().set(id, false);
      store.sources().set(id, ClaimSources.Source.NONE);
      noteChange();
    } else if (claim == null) {
      // A person has ruled on a slot whose leaf nobody showed. A shrunk claim needs none.
      put(new WholeClaim(Hash.ZERO, next, AttemptNumber.FORGOTTEN.bits(), "", 0, false), true);
    } else {
      put(
          new WholeClaim(
              claim.leaf(), next, claim.attempt(), claim.bank(), 0, claim.contradicted()),
          store.isChecked(page.run()));
    }
  }

  /** Whether it has ended unpaid, and its bank has accepted one of its attempts after all. */
  public boolean isReopened() {
    return state().hasEndedUnpaid() && store.lateAcceptances().has(id);
  }

  /** False if the slot is known to be another bank's. */
  public boolean mayBeOf(String bank) {
    WholeClaim claim = whole();
    String known = "";
    if (claim != null) {
      known = claim.bank();
    } else if (state() == ClaimState.REJECTED) {
      known = page.shrunkBank(id.offset());
    }
    return known.isEmpty() || known.equals(bank);
  }

  @Override
  public void correctToExecuted(String bank) {
    WholeClaim claim = whole();
    if (claim == null) {
      put(new WholeClaim(Hash.ZERO, ClaimState.EXECUTED, 0, bank, 0, false), true);
    } else {
      put(
          new WholeClaim(
              claim.leaf(), ClaimState.EXECUTED, claim.attempt(), bank, 0, claim.contradicted()),
          store.isChecked(page.run()));
    }
  }

  @Override
  public void renumber(long attempt) {
    WholeClaim claim = requireNonNull(whole());
    put(
        new WholeClaim(
            claim.leaf(),
            claim.state(),
            attempt,
            claim.bank(),
            claim.grantedAt(),
            claim.contradicted()),
        false);
  }

  @Override
  public void unbar() {
    store.bar().free(id);
  }

  private void put(WholeClaim claim, boolean shrink) {
    page.put(id.offset(), claim);
    if (!claim.isHeld()) {
      store.takeBacks().wanted().set(id, false);
      store.sources().set(id, ClaimSources.Source.NONE);
    }
    Fate fate = claim.fate();
    if (fate != null) {
      store.parked().ended(id);
      store.cancelling().ended(id);
      if (fate == Fate.CANCELLED) {
        store.orders().add(OrderResult.Change.CANCELLED, id);
      }
      store.facts().ended(page.run(), id.offset(), fate, claim.bank());
    }
    if (shrink) {
      page.shrinkIfDone(id.offset());
    }
    noteChange();
  }

  private void noteChange() {
    if (!pageChanged) {
      pageChanged = true;
      store.changed(page);
    }
  }
}
