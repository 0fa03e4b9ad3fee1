package org.tallyway.board.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.tallyway.client.board.Funds;
import org.tallyway.protocol.board.AccountOrder;
import org.tallyway.protocol.board.Standing;
import org.tallyway.protocol.crypto.Hash;

/** The money. Every method moves an amount from one place to another, so the sum cannot change. */
public final class Treasury {
  private final List<Long> balances;
  private long burned;
  private long bond;
  private long bondNumber;
  private long withdrawableAtMs;
  private long orders;
  private Hash lastOrder;

  Treasury(Funds funds) {
    balances = new ArrayList<>(funds.balances());
    burned = funds.burned();
    bond = funds.bond();
    bondNumber = funds.bondNumber();
    withdrawableAtMs = funds.withdrawableAtMs();
    orders = funds.orders();
    lastOrder = funds.lastOrder();
  }

  public Funds funds() {
    return new Funds(
        List.copyOf(balances), burned, bond, bondNumber, withdrawableAtMs, orders, lastOrder);
  }

  public long bond() {
    return bond;
  }

  public long bondNumber() {
    return bondNumber;
  }

  /** A bond that is on its way out backs no new window. */
  public Standing standing() {
    return bond > 0 && withdrawableAtMs == 0 ? Standing.ACTIVE : Standing.SUSPENDED;
  }

  /** Posts a new bond or adds to the one that stands, and calls off any withdrawal. */
  public void post(int account, long amount) {
    if (bond == 0) {
      bondNumber++;
    }
    credit(account, -amount);
    bond += amount;
    withdrawableAtMs = 0;
  }

  public void beginWithdrawal(long endsAtMs) {
    withdrawableAtMs = endsAtMs;
  }

  public void payOut(int account) {
    credit(account, takeBond());
  }

  /** Takes the whole bond: 1% for the reporter, if there is one, and the rest is burned. */
  public void forfeit(Optional<Integer> reporter) {
    long taken = takeBond();
    long reward = reporter.isPresent() ? taken / 100 : 0;
    reporter.ifPresent(account -> credit(account, reward));
    burned += taken - reward;
  }

  public void count(AccountOrder order) {
    orders++;
    lastOrder = Funds.hashOf(order);
  }

  private long takeBond() {
    long taken = bond;
    bond = 0;
    withdrawableAtMs = 0;
    return taken;
  }

  private void credit(int account, long amount) {
    balances.set(account, balances.get(account) + amount);
  }
}
