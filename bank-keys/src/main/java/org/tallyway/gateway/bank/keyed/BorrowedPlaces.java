package org.tallyway.gateway.bank.keyed;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.tallyway.gateway.bank.SharedPlaces;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.ledgerapi.PlaceLoan;
import org.tallyway.runtime.Loop;

/**
 * Borrows a place from the ledger for each transfer. If the ledger does not answer, a few go
 * without: the provider may then turn them away, but one shard's outage stops no other's.
 */
public final class BorrowedPlaces implements SharedPlaces {
  private static final Duration PATIENCE = PlaceLoan.LONGEST_WAIT.plusMillis(400);

  private final LedgerApi ledger;
  private final String bank;
  private final int places;
  private final AtomicLong loans = new AtomicLong();
  private final IntSupplier ownShare;
  private final AtomicInteger unlent = new AtomicInteger();

  /**
   * @param ownShare how many transfers may be out without a place
   */
  public BorrowedPlaces(LedgerApi ledger, String bank, int places, IntSupplier ownShare) {
    this.ownShare = ownShare;
    this.ledger = ledger;
    this.bank = bank;
    this.places = places;
  }

  @Override
  public void take(Loop loop, Consumer<Optional<Runnable>> taken) {
    var loan = new PlaceLoan(bank, places, loans.getAndIncrement());
    var answer = new CompletableFuture<Optional<Boolean>>();
    var asked = new CompletableFuture<Void>();
    Loop.Timer patience = loop.schedule(PATIENCE, () -> answer.complete(Optional.empty()));
    ledger.borrowPlace(
        loan,
        lent -> {
          answer.complete(lent);
          asked.complete(null);
        });
    // A place may be lent after the transfer has ended, or with an answer that is lost.
    Runnable free = () -> asked.thenRun(() -> ledger.giveBackPlace(loan));
    var _ =
        answer.thenAccept(
            lent ->
                loop.execute(
                    () -> {
                      patience.cancel();
                      taken.accept(
                          lent.isPresent()
                              ? Optional.of(free).filter(_ -> lent.get())
                              : ofOwnShare(free));
                    }));
  }

  private Optional<Runnable> ofOwnShare(Runnable giveBack) {
    Runnable free =
        () -> {
          unlent.decrementAndGet();
          giveBack.run();
        };
    if (unlent.incrementAndGet() <= ownShare.getAsInt()) {
      return Optional.of(free);
    }
    free.run();
    return Optional.empty();
  }
}
