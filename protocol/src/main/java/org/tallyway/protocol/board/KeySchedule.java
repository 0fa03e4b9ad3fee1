package org.tallyway.protocol.board;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;

/** Every signing key that the operator has had, oldest first. Each window has exactly one. */
public record KeySchedule(List<Term> terms) implements Wire {
  public static final int MAX_KEYS = 1024;

  /** A key, and the first window that it signs for in each lane. */
  public record Term(PublicKey key, List<Long> firstWindows) implements Wire {
    static Term decode(Decoder in) {
      return new Term(PublicKey.decode(in), in.list(Genesis.MAX_LANES, Windows::decodeWindow));
    }

    @Override
    public void encode(Encoder out) {
      out.put(key).list(firstWindows, Encoder::number);
    }
  }

  public KeySchedule {
    require(
        !terms.isEmpty() && terms.size() <= MAX_KEYS, "an operator has 1 to 1,024 signing keys");
  }

  public static KeySchedule initial(Genesis genesis) {
    return new KeySchedule(
        List.of(
            new Term(genesis.operator().signingKey(), Collections.nCopies(genesis.lanes(), 0L))));
  }

  public static KeySchedule decode(Decoder in) {
    return new KeySchedule(in.list(MAX_KEYS, Term::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.list(terms);
  }

  /**
   * {@code firstWindows} must be unreserved, or a rotation would disown receipts already issued.
   */
  public KeySchedule rotated(PublicKey key, List<Long> firstWindows) {
    return new KeySchedule(
        Stream.concat(terms.stream(), Stream.of(new Term(key, firstWindows))).toList());
  }

  /** Once there are this many lanes. The newest key signs for the added ones from their start. */
  public KeySchedule withLanes(int lanes) {
    Term newest = terms.getLast();
    List<Long> firstWindows =
        Stream.concat(newest.firstWindows().stream(), Stream.generate(() -> 0L))
            .limit(lanes)
            .toList();
    return new KeySchedule(
        Stream.concat(
                terms.stream().limit(terms.size() - 1L),
                Stream.of(new Term(newest.key(), firstWindows)))
            .toList());
  }

  /** Whether any key that the operator has had signed the part, rightly or not. */
  public boolean anySigned(PublicPart part, Genesis genesis) {
    return signed(part, genesis)
        || terms.reversed().stream().anyMatch(term -> part.isSignedBy(term.key(), genesis));
  }

  /** How many lanes there were when this schedule was current. */
  public int lanes() {
    return terms.getLast().firstWindows().size();
  }

  /** Whether the part's lane exists, and the key for its window signed it. */
  public boolean signed(PublicPart part, Genesis genesis) {
    return part.lane() < lanes() && part.isSignedBy(keyFor(part.lane(), part.window()), genesis);
  }

  public PublicKey newest() {
    return terms.getLast().key();
  }

  public PublicKey keyFor(int lane, long window) {
    for (Term term : terms.reversed()) {
      if (lane >= 0
          && lane < term.firstWindows().size()
          && term.firstWindows().get(lane) <= window) {
        return term.key();
      }
    }
    throw new InvalidException("there is no such lane");
  }
}
