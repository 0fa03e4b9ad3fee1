package org.tallyway.board.rules;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.tallyway.board.state.BoardState;
import org.tallyway.board.state.RetiredKey;
import org.tallyway.protocol.board.KeySchedule;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.wire.Level;

/**
 * From the third level, a rotation disowns no false receipt. For as long as a withdrawal takes, one
 * that a retired key signed outside its windows is judged as it would have been before the
 * rotation. So it costs the bond that stood then, and a stolen key can take no later one.
 */
record RetiredKeys(BoardState state, Genesis genesis) {
  /** Each costs a signature check for every piece of such evidence. */
  private static final int MAX_LIABLE = 8;

  /** The liable key that signed the part, if its window was not reserved by that key's end. */
  Optional<RetiredKey> liableFor(PublicPart part) {
    List<KeySchedule.Term> terms = state.keys().terms();
    // A good signature is remembered and a bad one is not, so a true receipt is tried first.
    if (terms.size() == 1 || state.keys().signed(part, genesis)) {
      return Optional.empty();
    }
    return liable().stream()
        .filter(
            retired -> {
              List<Long> unreserved = terms.get(retired.term() + 1).firstWindows();
              return (part.lane() >= unreserved.size()
                      || part.window() >= unreserved.get(part.lane()))
                  && part.isSignedBy(terms.get(retired.term()).key(), genesis);
            })
        .findFirst();
  }

  /** What a rotation must do before it names the next key. Refuses one too many. */
  Runnable retireNewest() {
    if (state.level() < Level.THIRD) {
      return () -> {};
    }
    List<RetiredKey> liable = liable();
    require(
        liable.size() < MAX_LIABLE,
        "the key has been rotated 8 times within the wait of a withdrawal");
    var newest =
        new RetiredKey(
            state.keys().terms().size() - 1,
            state.bondNumber(),
            state.timeMs() + genesis.timing().withdrawalMs());
    return () -> state.keepRetiredKeys(Stream.concat(liable.stream(), Stream.of(newest)).toList());
  }

  private List<RetiredKey> liable() {
    return state.retiredKeys().stream()
        .filter(retired -> retired.term() + 1 < state.keys().terms().size())
        .filter(retired -> state.timeMs() <= retired.liableUntilMs())
        .toList();
  }
}
