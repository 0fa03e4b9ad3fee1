package org.tallyway.cli.pay;

import java.util.Optional;
import org.tallyway.protocol.decision.Decision;

/** The decisions of this run that the log may not have, and the later ones that wait for them. */
final class UnsettledLines {
  private final SeenIds ids = new SeenIds();

  synchronized void add(Decision decision) {
    ids.add(decision);
  }

  /** Why a decision must not be sent in this run. If so, it is unsettled itself. */
  synchronized Optional<String> holdBack(Decision decision) {

    if (ids.conflictsWith(decision)) {
      return Optional.of("An earlier line has this id with other content, and is not final yet.");
    }
    if (decision.follows() && decision.namedIds().stream().anyMatch(ids::has)) {
      ids.add(decision);
      return Optional.of("The earlier line that its ref names is not final yet.");
    }
    return Optional.empty();
  }
}
