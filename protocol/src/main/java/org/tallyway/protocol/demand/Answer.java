package org.tallyway.protocol.demand;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.tallyway.protocol.counts.CountProof;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;

/** A reply to demands. It proves itself against a sealed window, so anyone may give one. */
public sealed interface Answer extends Wire {
  /** The kind, lane, window and list lengths, at their longest. */
  int FRAME_BYTES = 16;

  /** An honest leaf with its index and length. */
  int LEAF_BYTES = Leaf.BYTES + 4;

  int PATH_BYTES = Windows.BITS * Hash.BYTES;

  /** From the fifth level, only a canonical bucket answers a demand for this ordinal. */
  long CANONICAL_ONLY = Decoder.MAX_NUMBER - 1;

  int lane();

  long window();

  /** Refuses unless all that this shows is under that window's seal. */
  void check(WindowRecord sealed);

  /** Whether this, once checked, is what the demand asked for. */
  boolean answers(OpenDemand open);

  /** Any other demand takes a bucket in any form, since that may show whose count is false. */
  default boolean hasFormAskedBy(Demand demand) {
    return !(demand instanceof Demand.NthEntry asked
        && asked.ordinal() == CANONICAL_ONLY
        && this instanceof Count count
        && !count.proof().isCanonical());
  }

  /** Whether this, once checked, is one entry of that account with a higher ordinal. */
  default boolean passes(Demand.NthEntry asked) {
    return lane() == asked.lane()
        && this instanceof Entries given
        && given.entries().stream()
            .map(Entry::leaf)
            .allMatch(leaf -> leaf.tag().equals(asked.tag()) && leaf.ordinal() > asked.ordinal());
  }

  /**
   * Sealed leaves, for any number of inclusion demands in one window. One malformed leaf also ends
   * a range demand, since no entries could.
   */
  record Leaves(int lane, long window, WindowProof proof) implements Answer {
    @Override
    public void check(WindowRecord sealed) {
      checkWindow(this, sealed);
      proof.check(sealed);
    }

    /** A leaf other than the receipt's answers the demand too, and then convicts. */
    @Override
    public boolean answers(OpenDemand open) {
      if (open.demand() instanceof Demand.Range asked && proof.leaves().size() == 1) {
        long slot = Windows.firstSlot(window) + proof.only().index();
        return asked.holds(lane, slot) && Leaf.wellFormed(proof.only().leaf(), slot).isEmpty();
      }
      return open.demand() instanceof Demand.Inclusion(PublicPart part)
          && part.lane() == lane
          && Windows.windowOf(part.slot()) == window
          && proof.at(Windows.indexOf(part.slot())).isPresent();
    }

    @Override
    public void encode(Encoder out) {
      out.u8(0).number(lane).number(window).put(proof);
    }
  }

  /** Well-formed sealed leaves and their bodies, for an entry or a range demand. */
  record Entries(int lane, long window, WindowProof proof, List<Body> bodies) implements Answer {
    public Entries {
      require(bodies.size() == proof.leaves().size(), "each leaf needs its body");
    }

    /** Refuses a malformed leaf. */
    public List<Entry> entries() {
      List<Entry> entries = new ArrayList<>();
      for (WindowProof.Placed placed : proof.leaves()) {
        Leaf leaf = Leaf.at(placed.leaf(), Windows.firstSlot(window) + placed.index());
        entries.add(new Entry(leaf, bodies.get(entries.size())));
      }
      return entries;
    }

    @Override
    public void check(WindowRecord sealed) {
      checkWindow(this, sealed);
      proof.check(sealed);
      entries().forEach(entry -> entry.leaf().checkBody(entry.body()));
    }

    @Override
    public boolean answers(OpenDemand open) {
      Stream<Leaf> leaves = entries().stream().map(Entry::leaf);
      return open.demand().lane() == lane
          && switch (open.demand()) {
            case Demand.Inclusion _ -> false;
            case Demand.NthEntry asked ->
                window <= asked.namedSeal().orElse(window)
                    && leaves.anyMatch(
                        leaf ->
                            leaf.tag().equals(asked.tag()) && leaf.ordinal() == asked.ordinal());
            case Demand.Range asked ->
                leaves
                        .filter(
                            leaf ->
                                leaf.slot() >= asked.firstSlot()
                                    && leaf.slot() < asked.firstSlot() + asked.count())
                        .count()
                    == asked.count();
          };
    }

    @Override
    public void encode(Encoder out) {
      out.u8(1).number(lane).number(window).put(proof).list(bodies);
    }
  }

  /** A tag's count under one seal, for an entry demand that asks beyond it. */
  record Count(int lane, long window, CountProof proof) implements Answer {
    @Override
    public void check(WindowRecord sealed) {
      checkWindow(this, sealed);
      proof.countUnder(sealed.countsRoot());
    }

    /** An older seal would do for any entry, since every count was once 0. */
    @Override
    public boolean answers(OpenDemand open) {
      return open.demand() instanceof Demand.NthEntry asked
          && asked.lane() == lane
          && asked.tag().equals(proof.tag())
          && asked
              .namedSeal()
              .map(named -> window == named)
              .orElse(window + 1 >= open.sealedWindows())
          && proof.count() < asked.ordinal();
    }

    @Override
    public void encode(Encoder out) {
      out.u8(2).number(lane).number(window).put(proof);
    }
  }

  static Answer decode(Decoder in) {
    int kind = in.u8();
    int lane = Genesis.decodeLane(in);
    long window = Windows.decodeWindow(in);
    return switch (kind) {
      case 0 -> new Leaves(lane, window, WindowProof.decode(in));
      case 1 ->
          new Entries(
              lane, window, WindowProof.decode(in), in.list(Demand.Range.MAX_SLOTS, Body::decode));
      case 2 -> new Count(lane, window, CountProof.decode(in));
      default -> throw new InvalidException("the answer's kind is unknown");
    };
  }

  private static void checkWindow(Answer answer, WindowRecord sealed) {
    require(
        answer.lane() == sealed.lane() && answer.window() == sealed.window(),
        "the answer is for another window");
  }
}
