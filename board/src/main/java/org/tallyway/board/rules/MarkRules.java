package org.tallyway.board.rules;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.Optional;
import org.tallyway.board.state.BoardState;
import org.tallyway.client.board.marks.AttestedMark;
import org.tallyway.client.board.marks.GroupMark;
import org.tallyway.protocol.amendment.Seats;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Level;

/**
 * A group's mark only rises. The board knows no keys of ledger or log nodes, so two parties sign
 * that a node of that group gave them the mark.
 */
record MarkRules(BoardState state, Genesis genesis) {
  Ruling check(AttestedMark attested) {
    require(state.level() >= Level.FOURTH, "the board keeps no marks yet");
    GroupMark mark = attested.mark();
    Optional<GroupMark> held = state.markOf(mark.subject());
    if (held.equals(Optional.of(mark))) {
      return Ruling.REPEATED;
    }
    require(held.map(mark::outranks).orElse(true), "the board holds a later mark");
    require(attested.signatures().size() == AttestedMark.SIGNERS, "a mark takes two signatures");
    Seats seats = state.amendments().seats(genesis);
    byte[] message = mark.signedBytes(genesis);
    Seats.checkSigned(
        attested.signatures(), AttestedMark.SIGNERS, each -> seats.verifies(each, message));
    return new Ruling.Accepted(() -> state.keepMark(mark));
  }
}
