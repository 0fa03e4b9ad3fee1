package org.tallyway.client.ledger;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.tallyway.client.ledger.SlotState.Barred;
import org.tallyway.client.ledger.SlotState.Conflict;
import org.tallyway.client.ledger.SlotState.Held;
import org.tallyway.client.ledger.SlotState.NeedsProof;
import org.tallyway.client.ledger.SlotState.Settled;

/** What the replicas that have answered say of one slot. */
record Votes(List<SlotState> cast, int majority) {
  static final SlotState CANCELLED = new Settled(Fate.CANCELLED);
  static final SlotState GRANTED = new SlotState.Granted();

  /** The state that no further vote can overturn. */
  Optional<SlotState> decided() {
    for (SlotState vote : cast) {
      boolean banksWord = vote instanceof Settled(Fate fate) && fate != Fate.CANCELLED;
      if (banksWord || count(other -> agree(vote, other)) >= majority) {
        return Optional.of(vote);
      }
    }
    return Optional.empty();
  }

  /**
   * After a split, the reason for this caller to give way, if it must. Of racing claims the lowest
   * attempt presses on, so that they do not all back off together.
   */
  Optional<SlotState> obstacle(Presentation.Intent intent, boolean patient) {
    return cast.stream()
        .filter(
            vote ->
                vote instanceof NeedsProof
                    || vote instanceof Held(Doubt rival)
                        && !(patient
                            && intent instanceof Presentation.Claim own
                            && own.attempt() < rival.attempt()))
        .findFirst();
  }

  private int count(Predicate<SlotState> matches) {
    int count = 0;
    for (SlotState vote : cast) {
      count += matches.test(vote) ? 1 : 0;
    }
    return count;
  }

  private static boolean agree(SlotState one, SlotState other) {
    return switch (one) {
      case Held(Doubt doubt) -> other instanceof Held(Doubt it) && it.attempt() == doubt.attempt();
      case Barred _, Conflict _ -> other instanceof Barred || other instanceof Conflict;
      default -> one.equals(other);
    };
  }
}
