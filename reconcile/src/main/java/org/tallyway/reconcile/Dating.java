package org.tallyway.reconcile;

import java.util.Optional;

/** A statement's dates, which may have several readings until its payments' own days are known. */
@FunctionalInterface
public interface Dating {
  /** The period that it names in so many words. */
  default Optional<Period> stated() {
    return given(Optional.empty()).stated();
  }

  default Optional<Period> listed() {
    return given(Optional.empty()).listed();
  }

  /**
   * @param sealed the days on which the statement's payments were sealed
   */
  Coverage given(Optional<Period> sealed);
}
