package org.tallyway.protocol.archive;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * The entries in a run of one window's used slots, with the proof that they are the sealed ones.
 *
 * @param bodies one for each of the proof's leaves
 */
public record EntryPage(WindowProof proof, List<Optional<Body>> bodies) implements Wire {
  /** About 1 MB of ordinary decisions, and under 6 MB of the longest. */
  public static final int MAX_ENTRIES = 4096;

  public EntryPage {
    require(bodies.size() == proof.leaves().size(), "the bodies do not match the leaves");
  }

  public static EntryPage decode(Decoder in) {
    return new EntryPage(
        WindowProof.decode(in), in.list(MAX_ENTRIES, each -> each.optional(Body::decode)));
  }

  @Override
  public void encode(Encoder out) {
    out.put(proof).list(bodies, Encoder::optional);
  }

  public List<RawEntry> entries() {
    return IntStream.range(0, bodies.size())
        .mapToObj(i -> new RawEntry(proof.leaves().get(i).leaf(), bodies.get(i)))
        .toList();
  }

  /**
   * Refuses unless these are the window's used slots from {@code firstIndex} on, and every well
   * formed leaf has the body that it commits to.
   */
  public void check(WindowRecord window, int firstIndex) {
    int end = firstIndex + bodies.size();
    require(
        proof.leaves().getFirst().index() == firstIndex
            && proof.leaves().getLast().index() == end - 1
            && end <= window.used(),
        "the page does not hold the slots asked for");
    proof.check(window);
    for (int i = 0; i < bodies.size(); i++) {
      Optional<Leaf> leaf =
          Leaf.wellFormed(proof.leaves().get(i).leaf(), window.firstSlot() + firstIndex + i);
      if (leaf.isPresent()) {
        require(bodies.get(i).isPresent(), "a leaf comes without its body");
        leaf.get().checkBody(bodies.get(i).orElseThrow());
      }
    }
  }
}
