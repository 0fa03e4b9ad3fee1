package org.tallyway.log.ref;

import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.IdForms;
import org.tallyway.protocol.decision.Kind;

/** The ways in which one decision names another. The order is part of the stored format. */
public enum Link {
  /** It takes some of the other's amount. */
  REF,
  /** It takes the other's one place for a successor, which counts as an amount of 1. */
  REPLACES;

  /** The id that a decision names in this way, if any. */
  public @Nullable String in(Decision decision) {
    return this == REF ? decision.ref() : decision.details().replaces();
  }

  /** How much of {@code named} is to be had in this way. */
  public long limitOf(Decision named, long returnedMinor) {
    return this == REF ? Math.max(0, named.amountMinor() - returnedMinor) : 1;
  }

  /** Whether {@code follower} names that decision in this way, and depends on its outcome. */
  public boolean binds(Decision follower, Decision named) {
    String id = in(follower);
    return id != null
        && IdForms.composed(id).equals(IdForms.composed(named.id()))
        && !follower.id().equals(named.id())
        && (this == REPLACES || !follower.kind().paysWorker() || named.kind() == Kind.HOLD);
  }
}
