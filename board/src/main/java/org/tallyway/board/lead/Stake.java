package org.tallyway.board.lead;

import java.util.Optional;
import org.tallyway.board.block.WriteKind;
import org.tallyway.board.state.BoardState;
import org.tallyway.client.board.DemandAnswer;
import org.tallyway.client.board.WindowItem;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;

/** A deadline that an item in hand would meet. */
sealed interface Stake {
  /**
   * The deadline that the item races, if it is a seal or an answer. It must be valid in this state.
   */
  static Optional<Stake> of(WriteKind kind, Bytes item, BoardState state) {
    if (kind == WriteKind.ANSWERS) {
      DemandAnswer given = Decoder.parse(item.array(), DemandAnswer::decode);
      Hash id = given.demandId();
      // A later entry than the one asked for leaves the demand open.
      return state
          .openDemand(id)
          .filter(given.answer()::answers)
          .map(open -> new OfDemand(id, open.deadlineMs()));
    }
    if (kind == WriteKind.WINDOWS
        && Decoder.parse(item.array(), WindowItem::decode) instanceof WindowItem.Close(var seal)
        && state.window(seal.message().lane(), seal.message().window())
            instanceof ReservedWindow window) {
      return Optional.of(new OfWindow(window.lane(), window.window(), window.deadlineMs()));
    }
    return Optional.empty();
  }

  long deadlineMs();

  boolean isMetIn(BoardState state);

  record OfWindow(int lane, long window, long deadlineMs) implements Stake {
    @Override
    public boolean isMetIn(BoardState state) {
      return window < state.lane(lane).sealedWindows();
    }
  }

  record OfDemand(Hash id, long deadlineMs) implements Stake {
    @Override
    public boolean isMetIn(BoardState state) {
      return state.openDemand(id).isEmpty();
    }
  }
}
