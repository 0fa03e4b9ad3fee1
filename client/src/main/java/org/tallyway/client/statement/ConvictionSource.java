package org.tallyway.client.statement;

import java.util.List;
import java.util.Optional;
import org.tallyway.client.board.BoardApi;

/** Somewhere to read the board's list of convictions. Nothing that it gives is trusted. */
public interface ConvictionSource {
  ConvictionSource NONE = _ -> List.of();

  /** A page of the list from that index on, which is empty if there is no answer. It blocks. */
  List<CertifiedConviction> from(long index);

  /** The one at that index, if there is an answer. It blocks. */
  default Optional<CertifiedConviction> at(long index) {
    return from(index).stream().findFirst();
  }

  static ConvictionSource of(BoardApi board) {
    return new BoardConvictions(board);
  }
}
