package org.tallyway.cli.pay;

import java.util.OptionalLong;
import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.decision.Decision;

/** The ids met so far in a file, each with a hash of its content. */
final class SeenIds {
  /** How a decision relates to those before it. */
  enum Novelty {
    NEW,
    REPEAT,
    CONFLICT
  }

  private final IdNumbers contents = new IdNumbers();

  boolean has(String id) {
    return contents.get(id).isPresent();
  }

  /** Whether its id was first met with other content. */
  boolean conflictsWith(Decision decision) {
    return contents.get(decision.id()).stream().anyMatch(first -> first != contentOf(decision));
  }

  Novelty add(Decision decision) {
    long content = contentOf(decision);
    OptionalLong first = contents.putIfAbsent(decision.id(), content);
    if (first.isEmpty()) {
      return Novelty.NEW;
    }
    return first.getAsLong() == content ? Novelty.REPEAT : Novelty.CONFLICT;
  }

  private static long contentOf(Decision decision) {
    return Domain.ID.hash(decision.toBytes()).w0();
  }
}
