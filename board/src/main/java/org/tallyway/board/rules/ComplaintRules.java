package org.tallyway.board.rules;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.List;
import org.tallyway.board.state.BoardState;
import org.tallyway.board.state.Lane;
import org.tallyway.protocol.board.PartySignature;
import org.tallyway.protocol.complaint.Complaint;
import org.tallyway.protocol.complaint.ComplaintItem;
import org.tallyway.protocol.complaint.Complaints;
import org.tallyway.protocol.complaint.Reach;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.wire.Level;

/** Who may pledge to deliver, complain, and close a complaint. {@link Reach} says what follows. */
record ComplaintRules(BoardState state, Genesis genesis) {
  Ruling check(ComplaintItem item) {
    require(state.level() >= Level.FIFTH, "not every board node has been upgraded");
    return switch (item) {
      case ComplaintItem.Pledge(var signed) -> pledge(signed);
      case ComplaintItem.Lodge(var signed) -> lodge(signed);
      case ComplaintItem.Close(var complaint, var holders) -> close(complaint, holders);
    };
  }

  private Ruling pledge(Signed<ComplaintItem.DeliveryPledge> signed) {
    int number = signed.message().lane();
    Lane lane = state.lane(number);
    if (state.searches().complaintsOf(number).isPresent()) {
      return Ruling.REPEATED;
    }
    require(
        signed.isSignedBy(state.keys().keyFor(number, lane.sealedWindows()), genesis),
        "the pledge is not signed with the key of the first unsealed window");
    return keep(number, new Complaints(lane.reservedWindows(), List.of()));
  }

  private Ruling lodge(Signed<ComplaintItem.Lack> signed) {
    ComplaintItem.Lack lack = signed.message();
    require(state.timeMs() <= lack.expiresAtMs(), "the complaint has expired");
    require(
        genesis
            .account(lack.account())
            .filter(its -> signed.isSignedBy(its.key(), genesis))
            .isPresent(),
        "the complaint is not signed by that board account");
    return keep(
        lack.lane(),
        state
            .reach(lack.lane(), genesis.timing())
            .lodging(lack.account(), lack.from(), lack.withCounts()));
  }

  private Ruling close(Complaint complaint, List<PartySignature> holders) {
    Reach reach = state.reach(complaint.lane(), genesis.timing());
    require(reach.isOpen(complaint), "no such complaint is open");
    state.amendments().seats(genesis).checkQuorum(holders, complaint.signedBytes(genesis));
    return keep(complaint.lane(), reach.closing(complaint));
  }

  private Ruling keep(int lane, Complaints complaints) {
    return new Ruling.Accepted(() -> state.searches().keepComplaints(lane, complaints));
  }
}
