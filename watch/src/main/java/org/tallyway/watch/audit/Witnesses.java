package org.tallyway.watch.audit;

import java.util.List;
import java.util.Optional;
import org.tallyway.archive.Archive;
import org.tallyway.client.board.Progress;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.evidence.Witness;
import org.tallyway.protocol.statement.ProvenLeaves;
import org.tallyway.protocol.window.Windows;

/** Makes evidence out of what the mirror holds. */
final class Witnesses {
  private Witnesses() {}

  /** The sealed leaf in a slot, once its window is rebuilt and under a certificate. */
  static Optional<Witness.SealedLeaf> leaf(Archive archive, long slot) {
    long window = Windows.windowOf(slot);
    int index = Windows.indexOf(slot);
    return archive
        .prove(
            prover ->
                prover
                    .leaves(window, List.of(index))
                    .map(ProvenLeaves::proof)
                    .or(
                        () ->
                            archive
                                .record(window)
                                .filter(_ -> window < archive.sealedWindows())
                                .flatMap(record -> archive.pageEnds().prove(record, index))))
        .map(proof -> new Witness.SealedLeaf(archive.lane(), window, proof));
  }

  /** The same for the first leaf that raised a tag's count to this ordinal. */
  static Optional<Witness.SealedLeaf> entry(Archive archive, Hash tag, long ordinal) {
    return archive.leaf(tag, ordinal).flatMap(held -> leaf(archive, held.slot()));
  }

  /** The leaf, if a demand for one entry was answered with it. */
  static Optional<Witness.SealedLeaf> given(Progress outcome) {
    return outcome instanceof Progress.Answered(Answer.Entries answer, _)
            && answer.bodies().size() == 1
        ? Optional.of(new Witness.SealedLeaf(answer.lane(), answer.window(), answer.proof()))
        : Optional.empty();
  }

  static Witness.SealedCount count(Answer.Count answer) {
    return new Witness.SealedCount(answer.lane(), answer.window(), answer.proof());
  }
}
