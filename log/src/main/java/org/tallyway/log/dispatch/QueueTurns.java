package org.tallyway.log.dispatch;

import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.tallyway.log.book.Tracked;
import org.tallyway.log.book.Turn;
import org.tallyway.log.link.Delivered;
import org.tallyway.log.link.Notes;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.state.Command;
import org.tallyway.protocol.decision.PaymentOutcome;

/**
 * Enters in the book how far one round has come while its bank takes payouts, since a payout does
 * not age while it waits its {@link Turn}. Used on the world's loop.
 */
final class QueueTurns {
  private final PayoutWorld world;
  private final Notes notes;
  private final BankProgress progress;

  /** By slot, the open ones that wait only for room. Later ones may overtake them. */
  private final SortedMap<Long, Tracked> turnedAway = new TreeMap<>();

  /** The lowest slot that the bank has taken since the last reading. */
  private long takenSlot = Long.MAX_VALUE;

  /** The last that the bank has taken, unless it has settled that. */
  private Optional<Long> witness = Optional.empty();

  private CompletableFuture<?> entering = CompletableFuture.completedFuture(null);
  private long enteredAt;

  QueueTurns(PayoutWorld world, Notes notes, BankProgress progress) {
    this.world = world;
    this.notes = notes;
    this.progress = progress;
    enteredAt = world.loop().nanoTime();
  }

  /** {@code roundGoesOn} unless these are the last of their round. */
  void reached(List<Tracked> due, boolean roundGoesOn) {
    long before = takenSlot;
    takenSlot = due.isEmpty() && roundGoesOn ? before : Long.MAX_VALUE;
    due.stream()
        .filter(payout -> payout.slot() > before && !payout.hasGoneOut())
        .filter(payout -> entering.isDone() && world.rules().needsTurn(payout))
        .findFirst()
        .ifPresent(next -> enter(Math.min(next.slot(), firstTurnedAway().orElse(next.slot()))));
  }

  void tried(Tracked payout, boolean foundNoRoom) {
    if (foundNoRoom && !payout.hasGoneOut()) {
      turnedAway.put(payout.slot(), payout);
    } else {
      turnedAway.remove(payout.slot());
    }
  }

  void ended(long slot, Delivered delivered) {
    turnedAway.remove(slot);
    if (delivered.isBanksWord()) {
      progress.took(slot, delivered.outcome());
      witness = Optional.of(slot).filter(_ -> delivered.outcome() == PaymentOutcome.AT_BANK);
      takenSlot = Math.min(takenSlot, slot);
      if (!turnedAway.isEmpty()
          && entering.isDone()
          && world.loop().nanoTime() - enteredAt >= world.rules().betweenTurns().toNanos()) {
        firstTurnedAway().ifPresent(this::enter);
      }
    }
  }

  private void enter(long slot) {
    enteredAt = world.loop().nanoTime();
    entering =
        notes.submit(
            new Command.TakeTurn(
                world.rules().clock().millis(), slot, witness, progress.untilNow()));
  }

  /** It still heads the queue, unless it became overdue while this process stood still. */
  private Optional<Long> firstTurnedAway() {
    return turnedAway.values().stream()
        .filter(payout -> !world.rules().isBarred(payout))
        .findFirst()
        .map(Tracked::slot);
  }
}
