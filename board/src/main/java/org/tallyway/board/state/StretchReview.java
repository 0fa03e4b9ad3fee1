package org.tallyway.board.state;

import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.evidence.Misdeeds;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * From the sixth level, reads the convictions in order and notes each lost bond's stretch, so that
 * anyone can tell the stretches from the convictions alone. The rise to the fifth level had found
 * none for a range that was missed for nothing, if a later bond was lost by then.
 *
 * @param reviewed how many have been read
 * @param lostBond the last bond that those forfeited
 * @param hasStretch whether one of those is that bond's missed range
 */
public record StretchReview(long reviewed, long lostBond, boolean hasStretch) implements Wire {
  private static final byte[] KEY = Table.STRETCH_REVIEW.key(0);

  /** Reads at most so many more. */
  public static void advance(BoardState state, int most) {
    StretchReview review =
        state.draft.find(KEY, StretchReview::decode).orElse(new StretchReview(0, 0, false));
    long end = Math.min(state.convictions().size(), review.reviewed + most);
    if (review.reviewed < end) {
      while (review.reviewed < end) {
        review = review.afterNext(state);
      }
      state.draft.put(KEY, review.toBytes());
    }
  }

  private StretchReview afterNext(BoardState state) {
    Conviction next = state.convictions().get(reviewed);
    long bond = next.charge().bond();
    long lost = next.forfeited() > 0 ? bond : lostBond;
    boolean had = hasStretch && lost == lostBond;
    boolean opens = !had && bond == lost && Misdeeds.missedRangeOf(next).isPresent();
    if (opens) {
      state.settle(Misdeeds.ofStretch(bond), reviewed);
    }
    return new StretchReview(reviewed + 1, lost, had || opens);
  }

  private static StretchReview decode(Decoder in) {
    return new StretchReview(in.number(), in.number(), in.bool());
  }

  @Override
  public void encode(Encoder out) {
    out.number(reviewed).number(lostBond).bool(hasStretch);
  }
}
