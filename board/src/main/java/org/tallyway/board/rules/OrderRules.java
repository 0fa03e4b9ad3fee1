package org.tallyway.board.rules;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.List;
import java.util.Optional;
import org.tallyway.board.state.BoardState;
import org.tallyway.board.state.Cutoff;
import org.tallyway.client.board.Funds;
import org.tallyway.protocol.board.AccountOrder;
import org.tallyway.protocol.board.KeySchedule;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.wire.Level;

/** The operator's account orders: posting and withdrawing the bond, and naming a signing key. */
record OrderRules(BoardState state, Genesis genesis) {

  Ruling check(Signed<AccountOrder> signed) {
    AccountOrder order = signed.message();
    Funds funds = state.treasury().funds();
    int account = Funds.position(genesis.operator().account(), genesis);
    require(
        signed.isSignedBy(genesis.accounts().get(account).key(), genesis),
        "the order is not signed with the operator's account key");
    if (funds.lastOrder().equals(Funds.hashOf(order))) {
      return Ruling.REPEATED;
    }
    require(order.sequence() == funds.orders(), "the order is out of sequence");
    if (order.expiresAtMs().isPresent()) {
      require(state.level() >= Level.THIRD, "not every board node has been upgraded");
      require(state.timeMs() <= order.expiresAtMs().getAsLong(), AccountOrder.EXPIRED);
    }
    Runnable effect =
        switch (order.action()) {
          case AccountOrder.PostBond(long amount) -> post(amount, account, funds);
          case AccountOrder.WithdrawBond() -> withdraw(account, funds);
          case AccountOrder.RotateKey(PublicKey key) -> rotate(key);
        };
    return new Ruling.Accepted(
        () -> {
          effect.run();
          state.treasury().count(order);
        });
  }

  private Runnable post(long amount, int account, Funds funds) {
    require(amount <= funds.balances().get(account), "the operator's balance is too low");
    require(
        funds.bond() + amount >= genesis.operator().minimumBond(),
        "the bond would be below the minimum");
    require(amount > 0 || funds.withdrawing(), "the bond stands, and the order adds nothing to it");
    require(funds.bond() > 0 || state.allSealed(), "every window must be sealed before a new bond");
    return () -> state.treasury().post(account, amount);
  }

  /**
   * The first order starts the wait, in which the bond can still be forfeited. A second ends it.
   */
  private Runnable withdraw(int account, Funds funds) {
    require(funds.bond() > 0, "no bond stands");
    require(state.allSealed(), "the log still has open windows");
    if (!funds.withdrawing()) {
      return () ->
          state.treasury().beginWithdrawal(state.timeMs() + genesis.timing().withdrawalMs());
    }
    require(state.timeMs() >= funds.withdrawableAtMs(), "the withdrawal's wait is not over");
    require(
        state.liveComplaints(genesis.timing()).isEmpty(),
        "a watch has complained of entries that it lacks, and has yet to have its time to audit them");
    if (state.dockets().open() == 0) {
      return () -> state.treasury().payOut(account);
    }
    require(state.level() >= Level.SECOND, "a demand is still open");
    require(
        cutoff().isEmpty(),
        "a demand is still open; the bond returns by itself once it is answered");
    return () -> state.dockets().cutOff(funds.withdrawableAtMs());
  }

  /**
   * Ends each block. Returns the bond once the demands that were open at the withdrawal's last
   * order are closed, so that newer ones cannot hold it for ever.
   */
  void finishWithdrawal() {
    if (cutoff().filter(cutoff -> cutoff.open() == 0).isPresent()
        && state.liveComplaints(genesis.timing()).isEmpty()) {
      state.treasury().payOut(Funds.position(genesis.operator().account(), genesis));
    }
  }

  private Optional<Cutoff> cutoff() {
    Funds funds = state.treasury().funds();
    return funds.withdrawing()
        ? state.dockets().cutoff().filter(its -> its.withdrawableAtMs() == funds.withdrawableAtMs())
        : Optional.empty();
  }

  private Runnable rotate(PublicKey key) {
    List<KeySchedule.Term> terms = state.keys().terms();
    require(terms.size() < KeySchedule.MAX_KEYS, "the operator has used all 1,024 of its keys");
    require(
        terms.stream().noneMatch(term -> term.key().equals(key)), "that key has been used before");
    require(key.isSound(), "that is not a sound Ed25519 key");
    Runnable retire = new RetiredKeys(state, genesis).retireNewest();
    return () -> {
      retire.run();
      state.rotate(key);
    };
  }
}
