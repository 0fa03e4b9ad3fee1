package org.tallyway.ledger;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.tallyway.ledgerapi.LedgerWire;
import org.tallyway.ledgerapi.PlaceLoan;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.rpc.RpcRequest;

/**
 * Lends each bank's places to the gateways, in the order in which they ask. No claim's safety rests
 * on this, so it is neither replicated nor stored, and a new leader begins with every place free.
 * On the replica's loop.
 */
final class PlaceLender {
  private record Borrower(String gateway, long number) {}

  private record Asking(RpcRequest request, long places, Loop.Timer patience) {}

  private final class Bank {
    final Map<Borrower, Loop.Timer> lent = new HashMap<>();
    final LinkedHashMap<Borrower, Asking> line = new LinkedHashMap<>();

    void join(Borrower who, RpcRequest request, long places) {
      // The call may be a repeat.
      drop(who);
      Loop.Timer patience = loop.schedule(PlaceLoan.LONGEST_WAIT, () -> end(who));
      line.put(who, new Asking(request, places, patience));
      lend();
    }

    void end(Borrower who) {
      drop(who);
      lend();
    }

    private void drop(Borrower who) {
      Loop.Timer expiry = lent.remove(who);
      if (expiry != null) {
        expiry.cancel();
      }
      Asking asking = line.remove(who);
      if (asking != null) {
        answer(asking, false);
      }
    }

    private void lend() {
      while (!line.isEmpty() && lent.size() < line.firstEntry().getValue().places()) {
        Map.Entry<Borrower, Asking> next = line.pollFirstEntry();
        lent.put(next.getKey(), loop.schedule(PlaceLoan.LENGTH, () -> end(next.getKey())));
        answer(next.getValue(), true);
      }
    }
  }

  private final Loop loop;
  private final Map<String, Bank> banks = new HashMap<>();

  PlaceLender(Loop loop) {
    this.loop = loop;
  }

  void borrow(RpcRequest request) {
    read(request, (loan, who) -> bankOf(loan).join(who, request, loan.places()));
  }

  void giveBack(RpcRequest request) {
    read(
        request,
        (loan, who) -> {
          bankOf(loan).end(who);
          request.reply(LedgerWire.DONE.encode(true));
        });
  }

  private Bank bankOf(PlaceLoan loan) {
    banks.values().removeIf(bank -> bank.lent.isEmpty() && bank.line.isEmpty());
    return banks.computeIfAbsent(loan.bank(), _ -> new Bank());
  }

  private static void answer(Asking asking, boolean lent) {
    asking.patience().cancel();
    asking.request().reply(LedgerWire.LENT.encode(lent));
  }

  private static void read(RpcRequest request, BiConsumer<PlaceLoan, Borrower> then) {
    PlaceLoan loan;
    try {
      loan = LedgerWire.PLACE_LOAN.decode(request.body());
    } catch (InvalidException malformed) {
      request.decline(malformed.getMessage());
      return;
    }
    then.accept(loan, new Borrower(request.caller(), loan.number()));
  }
}
