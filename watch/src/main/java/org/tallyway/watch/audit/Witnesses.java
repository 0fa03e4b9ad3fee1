package org.tallyway.watch.audit;

import java.util.List;
import java.util.Optional;
import org.tallyway.archive.Archive;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.evidence.Witness;
import org.tallyway.protocol.window.Windows;

/** Makes evidence out of what the mirror holds. */
final class Witnesses {
  private Witnesses() {}

  /** The sealed leaf in a slot, once its window is rebuilt and under a certificate. */
  static Optional<Witness.SealedLeaf> leaf(Archive archive, long slot) {
    long window = Windows.windowOf(slot);
    return archive
        .prove(prover -> prover.leaves(window, List.of(Windows.indexOf(slot))))
        .map(proven -> new Witness.SealedLeaf(archive.lane(), window, proven.proof()));
  }

  static Witness.SealedCount count(Answer.Count answer) {
    return new Witness.SealedCount(answer.lane(), answer.window(), answer.proof());
  }
}
