package org.tallyway.watch.audit;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.evidence.Witness;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.Windows;

/**
 * Holds an account's misnumbered leaves against each other. A leaf that took a withheld ordinal
 * raised no count and is in no chain, so nothing else shows that a later one takes it once more.
 */
final class RepeatedReuses {
  /** A longer pass is remembered, or each of an account's leaves would have all the others read. */
  private static final int LEAVES_WORTH_REMEMBERING = 256;

  private record Subject(Hash tag, long window) {}

  private final Steps steps;
  private final OwnCounts own;
  private final Map<Subject, Pass> passes = new HashMap<>();

  RepeatedReuses(Steps steps, OwnCounts own) {
    this.steps = steps;
    this.own = own;
  }

  /** The evidence, if a leaf of this tag in a rebuilt window is no higher than one before it. */
  CompletableFuture<Optional<Evidence>> findIn(long window, Hash tag) {
    var subject = new Subject(tag, window);
    Pass pass = passes.get(subject);
    if (pass == null) {
      pass = new Pass(subject);
      passes.put(subject, pass);
      pass.readFrom(0);
    }
    return pass.found;
  }

  /** Reads one leaf in each task of the loop, since there may be any number. */
  private final class Pass {
    final CompletableFuture<Optional<Evidence>> found = new CompletableFuture<>();
    private final Subject subject;
    private Optional<Witness.SealedLeaf> highest = Optional.empty();
    private long read;

    Pass(Subject subject) {
      this.subject = subject;
    }

    void readFrom(long fromSlot) {
      own.misnumberedSlot(subject.tag(), fromSlot, Windows.firstSlot(subject.window() + 1))
          .ifPresentOrElse(this::read, () -> end(Optional.empty()));
    }

    private void read(long slot) {
      read++;
      Runnable next = () -> steps.soon(() -> readFrom(slot + 1));
      steps.fetching(
          () ->
              own.misnumberedLeaf(slot)
                  .filter(this::isTheAccounts)
                  .flatMap(this::holdAgainstHighest)
                  .ifPresentOrElse(evidence -> end(Optional.of(evidence)), next),
          next);
    }

    private boolean isTheAccounts(Witness.SealedLeaf leaf) {
      return Leaf.wellFormed(leaf.leafBytes(), leaf.slot())
          .filter(sound -> sound.tag().equals(subject.tag()))
          .isPresent();
    }

    private Optional<Evidence> holdAgainstHighest(Witness.SealedLeaf leaf) {
      if (highest.filter(its -> its.leaf().ordinal() >= leaf.leaf().ordinal()).isEmpty()) {
        highest = Optional.of(leaf);
        return Optional.empty();
      }
      return highest
          .filter(_ -> leaf.window() == subject.window())
          .map(earlier -> new Evidence.OrdinalMisuse(earlier, leaf));
    }

    private void end(Optional<Evidence> evidence) {
      if (read < LEAVES_WORTH_REMEMBERING) {
        passes.remove(subject);
      }
      found.complete(evidence);
    }
  }
}
