package org.tallyway.log.recovery;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.tallyway.archive.Archive;
import org.tallyway.archive.serve.HistoryRoutes;
import org.tallyway.log.journal.Journal;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.log.state.Operator;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.archive.JournalPiece;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.window.Tenure;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.InvalidException;

/**
 * The journal as it may leave this node: encrypted, and only as far as the board shows that it is
 * the lane's own. An old copy of the lane can therefore not write over a watch's copy. Any thread
 * that may wait for the disk can use it.
 */
final class OutgoingPieces {
  private final Lane lane;
  private final Operator operator;
  private final BoardSight board;

  OutgoingPieces(Lane lane, Operator operator, BoardSight board) {
    this.lane = lane;
    this.operator = operator;
    this.board = board;
  }

  /** See {@link HistoryApi#pieces}. */
  Optional<List<JournalPiece>> from(JournalPiece.Name first, int limit) {
    return board
        .status()
        .flatMap(
            status ->
                lane.machine()
                    .flatMap(
                        machine ->
                            machine
                                .store()
                                .read(
                                    () ->
                                        machine
                                            .store()
                                            .journal()
                                            .steadily(() -> page(machine, status, first, limit)))));
  }

  /**
   * The first piece that is kept from this number on, if it may leave by now. Call it inside {@link
   * LaneStore#read}.
   */
  Optional<JournalPiece> numbered(LaneMachine machine, Journal journal, long number) {
    return board
        .status()
        .flatMap(
            status ->
                outgoing(
                    machine,
                    status,
                    journal.steadily(
                        () -> journal.piece(Math.max(number, journal.first().number())))));
  }

  /** The key that signs a window, which also encrypts its pieces. */
  Optional<SigningKey> keyOf(Archive archive, Status status, long window) {
    Optional<PublicKey> key =
        window < status.lane(lane.number()).sealedWindows()
            ? archive.record(window).map(WindowRecord::signingKey)
            : Optional.of(status.keys().keyFor(lane.number(), window));
    return key.flatMap(operator::signingKey);
  }

  /** A watch's copy of a piece in the clear, if this lane made it. */
  Optional<Journal.Piece> open(Archive archive, JournalPiece copy) {
    return board.status().flatMap(status -> open(archive, status, copy));
  }

  /**
   * A piece from after the last seal is under the key that was the next window's when it was
   * copied, and a rotation changes that. So every key is tried, which the cipher makes safe.
   */
  Optional<Journal.Piece> open(Archive archive, Status status, JournalPiece copy) {
    return Stream.concat(
            keyOf(archive, status, copy.name().window()).stream(), operator.signingKeys().stream())
        .flatMap(key -> open(copy, key).stream())
        .findFirst();
  }

  private Optional<Journal.Piece> open(JournalPiece copy, SigningKey key) {
    try {
      return Optional.of(Journal.Piece.parse(copy.name(), copy.last(), copy.decrypt(key, logId())));
    } catch (InvalidException notUnderThisKey) {
      return Optional.empty();
    }
  }

  Hash logId() {
    return operator.genesis().logId(lane.number());
  }

  private List<JournalPiece> page(
      LaneMachine machine, Status status, JournalPiece.Name first, int limit) {
    Journal journal = machine.store().journal();
    List<JournalPiece> page = new ArrayList<>();
    long bytes = 0;
    JournalPiece.Name begins = journal.first().name();
    // A new copy has no use for the windows before the journal.
    JournalPiece.Name name =
        first.equals(JournalPiece.Name.firstOf(0))
            ? JournalPiece.Name.firstOf(begins.window())
            : first;
    for (long number = journal.firstFrom(first);
        number < journal.pieces() && page.size() < limit && bytes < HistoryRoutes.PAGE_BYTES; ) {
      Journal.Piece plain =
          journal.hasDropped(name)
              ? new Journal.Piece(name, name.window() < begins.window(), List.of())
              : journal.piece(number++);
      name = plain.name().next(plain.last());
      Optional<JournalPiece> piece = outgoing(machine, status, plain);
      if (piece.isEmpty()) {
        break;
      }
      page.add(piece.get());
      bytes += piece.get().ciphertext().length();
    }
    return page;
  }

  /** A lane draws a tenure only after the board has confirmed its last. */
  private static boolean holdsOrFollows(Tenure own, Tenure newest) {
    return own.equals(newest) || own.number() == newest.number() + 1;
  }

  private Optional<JournalPiece> outgoing(LaneMachine machine, Status status, Journal.Piece piece) {
    LaneStore store = machine.store();
    long window = piece.name().window();
    LaneStatus onBoard = status.lane(lane.number());
    boolean isOwn =
        window < onBoard.sealedWindows()
            ? window < store.journal().openWindow()
            : window == onBoard.sealedWindows()
                && !piece.last()
                && board
                    .tenure()
                    .filter(newest -> holdsOrFollows(machine.tenure(), newest))
                    .isPresent();
    return keyOf(store.archive(), status, window)
        .filter(_ -> isOwn)
        .map(key -> JournalPiece.encrypt(piece.name(), piece.last(), piece.text(), key, logId()));
  }
}
