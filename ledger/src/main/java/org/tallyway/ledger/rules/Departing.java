package org.tallyway.ledger.rules;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallyway.ledger.store.ClaimStore;
import org.tallyway.ledger.store.Departures;
import org.tallyway.ledger.store.StoredSlot;
import org.tallyway.ledger.store.WholeClaim;
import org.tallyway.ledgerapi.Departure;
import org.tallyway.ledgerapi.Settlements;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.spend.ClaimState;
import org.tallyway.spend.Settlement;

/** Lets each held attempt leave for its bank in one file only. */
public final class Departing {
  private final ClaimStore store;
  private final Departures departures;
  private final Spending spending;

  public Departing(ClaimStore store, Spending spending) {
    this.spending = spending;
    this.store = store;
    departures = store.departures();
  }

  /** Gives the name that each attempt has afterwards. */
  public List<String> record(List<Departure> all) {
    return all.stream().map(this::record).toList();
  }

  /** Call it once they are applied. A slot's next attempt starts with no file. */
  public void forgetEnded(Settlements settlements) {
    for (Settlement settlement : settlements.all()) {
      if (departures.mayHave(settlement.slot()) && heldIn(settlement.slot()) == null) {
        departures.forget(settlement.slot());
      }
    }
  }

  private String record(Departure departure) {
    SlotId slot = departure.held().slot();
    if (departure.expected().equals(Departure.FREED)
        && departures.freedIn(slot).contains(departure.held().attempt())) {
      return Departure.FREED;
    }
    boolean withdraws = departure.file().equals(Departure.CANCELLED);
    if (withdraws && store.bar().covers(slot)) {
      return Departure.BARRED;
    }
    WholeClaim claim = heldIn(slot);
    long attempt = departure.held().attempt();
    if (withdraws
        && (claim == null || claim.attempt() != attempt)
        && store.takeBacks().takenBackIn(slot).contains(attempt)) {
      return Departure.CANCELLED;
    }
    if (claim == null) {
      ClaimState state = new StoredSlot(store, slot, 0).state();
      if (withdraws && state == ClaimState.CANCELLED) {
        return Departure.CANCELLED;
      }
      boolean spent = state == ClaimState.EXECUTED || state == ClaimState.REJECTED;
      return spent ? Departure.SPENT : Departure.NEVER;
    }
    if (claim.attempt() != attempt || !claim.bank().equals(departure.bank())) {
      return Departure.NEVER;
    }
    String named = departures.of(slot);
    if (store.freezes().stop(claim.bank()) && isStepToBank(departure, named)) {
      return Departure.FROZEN;
    }
    if (store.bar().covers(slot) || store.lateAcceptances().has(slot)) {
      // A rollback may have taken its departure away, or its bank is at work on an earlier attempt.
      return named.equals(Departure.UNNAMED) ? Departure.NEVER : named;
    }
    if (!named.equals(departure.expected()) || named.equals(departure.file())) {
      return named;
    }
    if (withdraws) {
      return spending.withdraw(slot, claim) || takeBack(slot, claim) ? Departure.CANCELLED : named;
    }
    departures.keep(slot, departure.file());
    return departure.file();
  }

  /** The log wants the slot's held attempt back, unless it has left. */
  public void wantBack(SlotId slot) {
    if (heldIn(slot) != null) {
      store.takeBacks().wanted().set(slot, true);
    }
  }

  /**
   * Frees the receipt of an attempt that never left, if the log wants it back. The slot is parked,
   * since a request that rests on the log's earlier verdict may still be on its way.
   */
  private boolean takeBack(SlotId slot, WholeClaim held) {
    if (!store.takeBacks().wanted().has(slot) || !spending.release(slot, held)) {
      return false;
    }
    store.takeBacks().noteTakenBack(slot, held.attempt());
    store.parked().set(slot, true);
    departures.forget(slot);
    return true;
  }

  private static boolean isStepToBank(Departure asked, String named) {
    return asked.file().equals(Departure.FROZEN)
        || (Departure.isFile(asked.file())
            && named.equals(asked.expected())
            && !named.equals(asked.file()));
  }

  private @Nullable WholeClaim heldIn(SlotId slot) {
    WholeClaim claim = store.page(slot.run()).whole(slot.offset());
    return claim != null && claim.isHeld() ? claim : null;
  }
}
