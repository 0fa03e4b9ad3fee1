package org.tallyway.protocol.demand;

import static org.tallyway.protocol.wire.InvalidException.require;

import org.tallyway.protocol.crypto.Signature;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;

/** The board hears only demands that an honest log can answer, from those with a right to ask. */
public final class DemandEligibility {
  private DemandEligibility() {}

  /**
   * Refuses a filing that may not be opened. Ask {@code Judge.provenByReceipt} about an inclusion
   * demand's receipt as well: one that convicts by itself needs no answer.
   */
  public static void check(Filing filing, BoardFacts board, Genesis genesis) {
    checkAnswerable(filing.demand(), board, genesis);
    checkCredential(filing, board, genesis);
  }

  private static void checkAnswerable(Demand demand, BoardFacts board, Genesis genesis) {
    switch (demand) {
      case Demand.Inclusion(PublicPart part) -> board.checkSigned(part, genesis);
      case Demand.NthEntry asked -> {
        require(asked.ordinal() >= 1, "ordinals start at 1");
        require(asked.sealedWindows() <= Windows.MAX_WINDOW, "the window is not sealed");
        // With no seal at all, there would be nothing to answer under.
        WindowRecord sealed = board.sealed(asked.lane(), Math.max(0, asked.sealedWindows() - 1));
        require(
            !asked.namesSeal()
                || (asked.sealedWindows() > 0 && board.canName(sealed, genesis.timing())),
            "that seal is too old to be named");
      }
      case Demand.Range asked -> {
        require(
            asked.count() >= 1 && asked.count() <= Demand.Range.MAX_SLOTS,
            "a range has 1 to 32 slots");
        WindowRecord sealed = board.sealed(asked.lane(), Windows.windowOf(asked.firstSlot()));
        require(
            Windows.indexOf(asked.firstSlot()) + asked.count() <= sealed.used(),
            "a range must lie inside one window's used slots");
      }
    }
  }

  private static void checkCredential(Filing filing, BoardFacts board, Genesis genesis) {
    switch (filing.credential()) {
      case Filing.OwnReceipt() ->
          require(
              filing.demand() instanceof Demand.Inclusion,
              "this kind of demand needs a receipt with its tag, or a board account");
      case Filing.TagHolder(PublicPart part) -> {
        require(
            filing.demand() instanceof Demand.NthEntry asked
                && asked.tag().equals(part.leaf().tag()),
            "a receipt backs only entry demands for its own tag");
        require(filing.demand().namedSeal().isEmpty(), "only a board account may name a seal");
        board.checkSigned(part, genesis);
      }
      case Filing.ByAccount(String account, long expiresAtMs, Signature signature) -> {
        require(board.timeMs() <= expiresAtMs, "the filing has expired");
        byte[] signed = Filing.signedBytes(filing.demand(), account, expiresAtMs, genesis);
        require(
            genesis
                .account(account)
                .filter(known -> known.key().verifies(signed, signature))
                .isPresent(),
            "the filing is not signed by that board account");
      }
    }
  }
}
