package org.tallyway.protocol.demand;

import java.util.Optional;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.WindowState;
import org.tallyway.protocol.wire.InvalidException;

/** All that the rules on demands and offences may know of the board, at one height. */
public interface BoardFacts {
  long timeMs();

  long height();

  /** The number of the newest bond, whether or not it still stands. */
  long bondNumber();

  /** Refuses a lane that does not exist. */
  WindowState window(int lane, long window);

  /** The demand, if it is confirmed and has no answer. */
  Optional<OpenDemand> openDemand(Hash id);

  /** Refuses a window that is not sealed. */
  default WindowRecord sealed(int lane, long window) {
    if (window(lane, window) instanceof WindowRecord sealed) {
      return sealed;
    }
    throw new InvalidException("the window is not sealed");
  }

  /** Whether a demand may still name this seal. The facts that a conviction cites allow none. */
  default boolean canName(WindowRecord sealed, Timing timing) {
    return false;
  }

  /** Refuses a part that the key for its window did not sign, and gives that window's state. */
  default WindowState checkSigned(PublicPart part, Genesis genesis) {
    WindowState state = window(part.lane(), part.window());
    part.checkSignature(state.signingKey(), genesis);
    return state;
  }
}
