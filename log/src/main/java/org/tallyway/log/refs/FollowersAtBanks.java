package org.tallyway.log.refs;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.tallyway.log.book.StoredBook;
import org.tallyway.log.book.Tracked;
import org.tallyway.log.link.Errand.Step;
import org.tallyway.log.link.Notes;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Lane;
import org.tallyway.protocol.decision.PaymentOutcome;

/**
 * Marks for a review, once in a lane's life, the payouts that name another and are at their banks.
 * Release 0.4.0 could leave one in an unfetched file though it no longer fitted, and no news of
 * that will come again. Used on the world's loop.
 */
final class FollowersAtBanks {
  private static final int AT_ONCE = 256;

  private record Lot(List<Long> slots, OptionalLong next, long unreviewedFrom) {}

  private final PayoutWorld world;
  private final Lane lane;
  private final Notes notes;
  private OptionalLong next = OptionalLong.of(0);
  private boolean foundAny;

  FollowersAtBanks(PayoutWorld world, Lane lane, Notes notes) {
    this.world = world;
    this.lane = lane;
    this.notes = notes;
  }

  boolean areMarked() {
    return next.isEmpty();
  }

  /** Its last step also ends {@link StoredBook#olderReturns}, so those come first. */
  CompletableFuture<Step> markNext() {
    long from = next.orElseThrow();
    return lane.readBook(book -> lotFrom(book, from), (_, lot) -> lot, world.readers())
        .thenComposeAsync(lot -> lot.map(this::mark).orElse(completedFuture(false)), world.loop())
        .thenApply(entered -> new Step(entered, true));
  }

  private static Lot lotFrom(StoredBook book, long from) {
    long unreviewedFrom = book.unreviewedFrom();
    if (unreviewedFrom == StoredBook.ALL_REVIEWED) {
      return new Lot(List.of(), OptionalLong.empty(), unreviewedFrom);
    }
    StoredBook.Found found = book.followers(from, FollowersAtBanks::mayLieInAFile, AT_ONCE);
    return new Lot(
        found.items().stream().map(Tracked::slot).toList(), found.next(), unreviewedFrom);
  }

  private static boolean mayLieInAFile(Tracked payout) {
    return payout.outcome() == PaymentOutcome.AT_BANK
        || payout.outcome() == PaymentOutcome.IN_DOUBT;
  }

  private CompletableFuture<Boolean> mark(Lot lot) {
    foundAny |= !lot.slots().isEmpty();
    boolean ends = foundAny && lot.next().isEmpty();
    if (lot.slots().isEmpty() && !ends) {
      next = lot.next();
      return completedFuture(false);
    }
    long reached = ends ? StoredBook.ALL_REVIEWED : lot.unreviewedFrom();
    return notes
        .submit(new Command.ReviewOlder(lot.slots(), reached))
        .thenApplyAsync(
            entered -> {
              next = entered ? lot.next() : next;
              return entered;
            },
            world.loop());
  }
}
