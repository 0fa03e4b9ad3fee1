package org.tallyway.ledger.rules;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.tallyway.ledger.store.BankRegister;
import org.tallyway.ledger.store.ClaimSources.Source;
import org.tallyway.ledger.store.ClaimStore;
import org.tallyway.ledger.store.WholeClaim;
import org.tallyway.ledgerapi.Disowning;
import org.tallyway.ledgerapi.Enrolment;
import org.tallyway.ledgerapi.HeldAttempt;
import org.tallyway.ledgerapi.Seen;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.spend.AttemptNumber;

/** Keeps what is known of the process and the rail that each held attempt went by. */
public final class Sourcing {
  private static final int ATTEMPTS_IN_PAGE = 8192;

  private final ClaimStore store;
  private final OpenClaims openClaims;

  public Sourcing(ClaimStore store, OpenClaims openClaims) {
    this.store = store;
    this.openClaims = openClaims;
  }

  public void disown(Disowning word) {
    for (HeldAttempt held : word.attempts()) {
      Source source = store.sources().of(held.slot());
      if (!word.sender().isEmpty()
          && source.sender().equals(word.sender())
          && claimIn(held.slot()).attempt() == held.attempt()) {
        store.sources().set(held.slot(), new Source("", source.predatesRails()));
      }
    }
  }

  /** Some of the overdue attempts that a sender has not disowned. It changes nothing. */
  public List<HeldAttempt> overdueOf(String sender) {
    return store
        .sources()
        .slotsOf(sender)
        .filter(slot -> openClaims.isOverdue(slot, claimIn(slot)))
        .limit(ATTEMPTS_IN_PAGE)
        .map(slot -> new HeldAttempt(slot, claimIn(slot).attempt()))
        .toList();
  }

  /**
   * What is held at a bank's first enrolment is release 0.2.0's, whose rail never enrolled. A rail
   * of files frees nothing that it did not hold back itself, so it needs no such note.
   */
  public void enrol(BankRegister.Entry entry) {
    for (Enrolment said : entry.banks()) {
      if (!store.banks().knows(said.bank())
          && said.rail() != AttemptNumber.railOf(Enrolment.FILE_RAIL)) {
        noteAllHeldAt(said.bank());
      }
    }
    store.banks().record(entry);
  }

  /** The same, unless a later process has that gateway's name. Says whether it was taken. */
  public boolean enrol(BankRegister.Entry entry, Seen seen) {
    boolean newest = store.gateways().isNewest(entry.gateway(), seen);
    if (newest) {
      enrol(entry);
      store.gateways().record(entry);
    }
    return newest;
  }

  private void noteAllHeldAt(String bank) {
    Optional<Run> next = store.nextWithHeld(SlotId.FIRST.run(), bank::equals);
    while (next.isPresent()) {
      Run run = next.get();
      store
          .page(run)
          .forEachHeld(
              (offset, claim) -> {
                if (claim.bank().equals(bank)) {
                  SlotId slot = run.slot(offset);
                  store.sources().set(slot, new Source(store.sources().of(slot).sender(), true));
                }
              });
      next = store.nextWithHeld(new Run(run.lane(), run.number() + 1), bank::equals);
    }
  }

  /** A slot has a source only while it is held. */
  private WholeClaim claimIn(SlotId slot) {
    return Objects.requireNonNull(store.page(slot.run()).whole(slot.offset()));
  }
}
