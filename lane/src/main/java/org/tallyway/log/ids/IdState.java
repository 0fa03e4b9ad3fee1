package org.tallyway.log.ids;

import java.util.Optional;

/** What one lane has done with an id. Every state but {@link Unplaced#FREE} is final. */
public sealed interface IdState permits Placement, IdState.Unplaced {
  default Optional<Placement> placement() {
    return this instanceof Placement at ? Optional.of(at) : Optional.empty();
  }

  /** The id has no slot here. */
  enum Unplaced implements IdState {
    FREE,
    /** It was cancelled while it was free, and gets no slot in any lane. */
    BARRED
  }
}
