package org.tallyway.gateway.bank.keyed;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.ledgerapi.PlaceLoan;
import org.tallyway.runtime.Loop;

/**
 * Borrows a place from the ledger for each transfer. If the ledger does not answer, the transfer
 * goes without: the provider may then turn it away, but one shard's outage stops no other's.
 */
public final class BorrowedPlaces implements SharedPlaces {
  private static final Duration PATIENCE = PlaceLoan.LONGEST_WAIT.plusMillis(400);

  private final LedgerApi ledger;
  private final String bank;
  private final int places;
  private final AtomicLong loans = new AtomicLong();

  public BorrowedPlaces(LedgerApi ledger, String bank, int places) {
    this.ledger = ledger;
    this.bank = bank;
    this.places = places;
  }

  @Override
  public void take(Loop loop, Consumer<Optional<Runnable>> taken) {
    var loan = new PlaceLoan(bank, places, loans.getAndIncrement());
    var mayGo = new CompletableFuture<Boolean>();
    var asked = new CompletableFuture<Void>();
    Loop.Timer patience = loop.schedule(PATIENCE, () -> mayGo.complete(true));
    ledger.borrowPlace(
        loan,
        lent -> {
          mayGo.complete(lent.orElse(true));
          asked.complete(null);
        });
    // A place may be lent after the transfer has ended, or with an answer that is lost.
    Runnable free = () -> asked.thenRun(() -> ledger.giveBackPlace(loan));
    var _ =
        mayGo.thenAccept(
            go ->
                loop.execute(
                    () -> {
                      patience.cancel();
                      taken.accept(Optional.of(free).filter(_ -> go));
                    }));
  }
}
