package org.tallyway.board.rules;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.Optional;
import java.util.OptionalLong;
import org.tallyway.board.state.BoardState;
import org.tallyway.board.state.Lane;
import org.tallyway.board.state.Rise;
import org.tallyway.board.state.Searches;
import org.tallyway.protocol.complaint.Reach;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.window.CountsPledge;
import org.tallyway.protocol.wire.Level;

/**
 * Lets a demand name a seal, so that a counts root that is wrong only once can be searched. An
 * older log keeps no past counts, so a lane first pledges that it does.
 */
record SearchRules(BoardState state, Genesis genesis) {
  Ruling check(Signed<CountsPledge> signed) {
    require(state.level() >= Level.FOURTH, "not every board node has been upgraded");
    int number = signed.message().lane();
    Lane lane = state.lane(number);
    if (state.searches().pledgedFrom(number).isPresent()) {
      return Ruling.REPEATED;
    }
    require(
        signed.isSignedBy(state.keys().keyFor(number, lane.sealedWindows()), genesis),
        "the pledge is not signed with the key of the first unsealed window");
    return new Ruling.Accepted(() -> state.searches().keepPledge(number, lane.reservedWindows()));
  }

  /**
   * A crooked operator would never pledge. So a lane has as long for that as it would need to
   * withdraw, and then gets no window. That stops an older log, and costs it no bond. From the
   * sixth level a lane with no window yet has no such time, since no older log is working it.
   */
  void checkMayReserve(int lane) {
    Searches searches = state.searches();
    require(
        searches.pledgedFrom(lane).isPresent() || isInGrace(lane, state.rise().map(Rise::timeMs)),
        "the lane has not pledged to keep its past counts: upgrade the log");
    Reach reach = state.reach(lane, genesis.timing());
    require(
        reach.complaints().isPresent() || isInGrace(lane, searches.fifthRiseMs()),
        "the lane has not pledged to deliver its entries: upgrade the log");
    require(!reach.isDeliveryOverdue(), "the lane has not delivered the entries of a complaint");
  }

  private boolean isInGrace(int lane, Optional<Long> riseMs) {
    if (state.level() >= Level.SIXTH && state.lane(lane).reservedWindows() == 0) {
      return false;
    }
    return riseMs
        .filter(since -> state.timeMs() - since > genesis.timing().withdrawalMs())
        .isEmpty();
  }

  /** Once a demand is pruned, anyone can file it again. That is not this account's filing. */
  private boolean isOpen(Searches.Named last) {
    return state
        .dockets()
        .find(last.id())
        .filter(docket -> docket.isOpen() && docket.filed() == last.notice().orElse(docket.filed()))
        .isPresent();
  }

  /**
   * Refuses an eligible filing that names a seal from before the pledge, or whose account has such
   * a demand open in the lane. An old count is costly to prove, so that bounds the log's work.
   *
   * @return what to run if the filing takes effect
   */
  Runnable admit(Filing filing) {
    Demand demand = filing.demand();
    if (demand.namedSeal().isEmpty()
        || !(filing.credential() instanceof Filing.ByAccount(String account, _, _))) {
      return () -> {};
    }
    Searches searches = state.searches();
    require(
        demand.namedSeal().get() >= searches.pledgedFrom(demand.lane()).orElse(Long.MAX_VALUE),
        "the lane has not pledged to keep its counts under that seal");
    require(
        searches.lastOf(account, demand.lane()).filter(this::isOpen).isEmpty(),
        "the account has another demand open that names a seal of this lane");
    OptionalLong notice =
        state.level() < Level.FIFTH
            ? OptionalLong.empty()
            : OptionalLong.of(state.dockets().notices().size());
    return () -> searches.keepLast(account, demand.lane(), new Searches.Named(demand.id(), notice));
  }
}
