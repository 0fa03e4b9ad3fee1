package org.tallyway.watch.audit;

import java.util.List;
import java.util.Optional;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * What a forward audit saves with its counts.
 *
 * @param first the window under whose seal it took the counts
 * @param leaves those of its newest window, if that failed, since nobody may give them again
 */
record ForwardFindings(
    long first, List<Bytes> leaves, List<Suspect> suspects, Optional<SearchStep> search)
    implements Wire {
  static final int MAX_SUSPECTS = 4 * Suspect.Flaw.values().length;

  static ForwardFindings clean(long first) {
    return new ForwardFindings(first, List.of(), List.of(), Optional.empty());
  }

  static ForwardFindings decode(Decoder in) {
    return new ForwardFindings(
        Windows.decodeWindow(in),
        in.list(Windows.SIZE, each -> each.bytes(WindowProof.MAX_LEAF_BYTES)),
        in.list(MAX_SUSPECTS, Suspect::decode),
        in.optional(SearchStep::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.number(first).list(leaves, Encoder::bytes).list(suspects).optional(search);
  }

  ForwardFindings searchingFrom(Optional<SearchStep> step) {
    return new ForwardFindings(first, leaves, suspects, step);
  }
}
