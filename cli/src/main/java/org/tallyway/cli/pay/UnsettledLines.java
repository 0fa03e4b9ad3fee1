package org.tallyway.cli.pay;

import java.util.Optional;
import org.tallyway.client.log.Families;
import org.tallyway.protocol.decision.Decision;

/** The decisions of this run that the log may not have, and the later ones that wait for them. */
final class UnsettledLines {
  private final SeenIds ids = new SeenIds();
  private final IdNumbers ties = new IdNumbers();

  synchronized void add(Decision decision) {
    ids.add(decision);
    if (decision.follows()) {
      Families.tiesOf(decision).forEach(tie -> ties.putIfAbsent(tie, 1));
    }
  }

  /** Why a decision must not be sent in this run. If so, it is unsettled itself. */
  synchronized Optional<String> holdBack(Decision decision) {

    if (ids.conflictsWith(decision)) {
      return Optional.of("An earlier line has this id with other content, and is not final yet.");
    }
    if (decision.follows() && decision.namedIds().stream().anyMatch(ids::has)) {
      add(decision);
      return Optional.of("The earlier line that its ref names is not final yet.");
    }
    if (decision.follows()
        && Families.tiesOf(decision).stream().anyMatch(tie -> ties.get(tie).isPresent())) {
      add(decision);
      return Optional.of(
          "An earlier line for this worker or account names another, and is not final yet.");
    }
    return Optional.empty();
  }
}
