package org.tallyway.board.rules;

import static org.tallyway.protocol.wire.InvalidException.require;

import org.tallyway.board.state.BoardState;
import org.tallyway.board.state.Lane;
import org.tallyway.client.board.WindowItem;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.board.Standing;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.window.Reservation;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.window.Tenure;
import org.tallyway.protocol.window.TenureBid;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.WindowState;
import org.tallyway.protocol.wire.Level;

/** Reserving and sealing. Each lane does both strictly in window order. */
record WindowRules(BoardState state, Genesis genesis) {

  Ruling check(WindowItem item) {
    return switch (item) {
      case WindowItem.Reserve(var signed) -> reserve(signed);
      case WindowItem.Close(var signed) -> seal(signed);
      case WindowItem.Bid(var signed) -> bid(signed);
      case WindowItem.Pledge(var signed) -> new SearchRules(state, genesis).check(signed);
    };
  }

  /** A suspended operator's bid is taken too, since the lane needs its tenure in order to seal. */
  private Ruling bid(Signed<TenureBid> signed) {
    require(state.level() >= Level.SECOND, "the board keeps no tenures yet");
    TenureBid bid = signed.message();
    Lane lane = state.lane(bid.lane());
    Tenure newest = state.tenureOf(bid.lane());
    if (newest.equals(bid.tenure())) {
      return Ruling.REPEATED;
    }
    require(
        bid.tenure().number() > newest.number() && !bid.isBehind(lane.status()),
        "a copy of the lane has gone ahead");
    require(
        signed.isSignedBy(state.keys().keyFor(bid.lane(), lane.sealedWindows()), genesis),
        "the bid is not signed with the key of the first unsealed window");
    return new Ruling.Accepted(() -> state.keepTenure(bid.lane(), bid.tenure()));
  }

  private Ruling reserve(Signed<Reservation> signed) {
    Reservation asked = signed.message();
    Lane lane = state.lane(asked.lane());
    if (asked.window() < lane.reservedWindows()) {
      return Ruling.REPEATED;
    }
    require(state.treasury().standing() == Standing.ACTIVE, "the operator is suspended");
    require(asked.window() == lane.reservedWindows(), "windows are reserved in order");
    require(lane.openWindows() < LaneStatus.MAX_OPEN_WINDOWS, "the lane has too many open windows");
    require(state.timeMs() <= asked.expiresAtMs(), "the reservation has expired");
    new SearchRules(state, genesis).checkMayReserve(asked.lane());
    PublicKey key = state.keys().keyFor(asked.lane(), asked.window());
    require(signed.isSignedBy(key, genesis), "the reservation is not signed with its window's key");
    return new Ruling.Accepted(
        () ->
            lane.reserve(
                new ReservedWindow(
                    asked.lane(),
                    asked.window(),
                    state.now().blockHash(),
                    key,
                    state.bondNumber(),
                    state.timeMs(),
                    state.timeMs() + genesis.timing().sealMs())));
  }

  /** A late seal is taken, and so is one from a suspended operator. */
  private Ruling seal(Signed<Seal> signed) {
    Seal seal = signed.message();
    Lane lane = state.lane(seal.lane());
    WindowState window = state.window(seal.lane(), seal.window());
    if (window instanceof WindowRecord sealed) {
      require(
          sealed.used() == seal.used()
              && sealed.root().equals(seal.root())
              && sealed.countsRoot().equals(seal.countsRoot()),
          "the window already has another seal");
      return Ruling.REPEATED;
    }
    require(window instanceof ReservedWindow, "the window is not reserved");
    require(seal.window() == lane.sealedWindows(), "windows are sealed in order");
    require(
        signed.isSignedBy(window.signingKey(), genesis),
        "the seal is not signed with its window's key");
    return new Ruling.Accepted(() -> lane.seal(seal, state.timeMs(), state.now().utcMs()));
  }
}
