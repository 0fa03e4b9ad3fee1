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
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.WindowState;

/** Reserving and sealing. Each lane does both strictly in window order. */
record WindowRules(BoardState state, Genesis genesis) {

  Ruling check(WindowItem item) {
    return switch (item) {
      case WindowItem.Reserve(var signed) -> reserve(signed);
      case WindowItem.Close(var signed) -> seal(signed);
    };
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
