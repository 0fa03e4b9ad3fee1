package org.tallyway.log.windows;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.protocol.window.Windows;
import org.tallyway.replication.Replica.Absence;
import org.tallyway.runtime.Loop;

/**
 * Four replicas of five cannot know that their disks are the newest, so they ask the ledger. A
 * payment in a slot that they have not filled shows that they are old, and its id would be paid
 * again. See journal/asking-the-ledger-after-a-short-round.md. Used on the replica's loop.
 *
 * <p>They ask <em>before</em> they elect a leader, while the fifth can still come back and put all
 * right. They ask again <em>after</em> it, when the next slot is known exactly, and issue nothing
 * until then. Only a silent ledger lets them elect, or seal, without its word.
 */
final class OldDiskCheck {
  private static final long PAUSE_NANOS = Duration.ofMillis(250).toNanos();

  /** For a word that is unlikely to change, and that may take a reading of the whole log. */
  private static final long LONG_PAUSE_NANOS = Duration.ofSeconds(2).toNanos();

  /** A connection that is still being made is no silence. */
  private static final long SILENCE_NANOS = Duration.ofSeconds(1).toNanos();

  /** Gateways answer only while the board runs, and after a full stop that waits for a leader. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(12).toNanos();

  private static final String ASKING =
      "One replica is absent, so the others ask the ledger whether their disks lack any payment. Start that replica, or the gateways and the ledger.";
  private static final String OLD_DISKS =
      "The ledger has a payment in slot %d, which no replica that answers has, so at least two of their disks are old. The lane waits for the absent replica: start it. `tallyway recover --force` would give up what it holds, and let those ids be paid again.";
  private static final String FORGOTTEN =
      "The lane went on without one replica, and the ledger has a payment in slot %d, which it has forgotten. It issues nothing, since that id could be paid again. See \"One replica absent\" in docs/operating/replicas.md.";

  private enum Stage {
    IDLE,
    BEFORE,
    AFTER,
    CLEARED
  }

  private final Lane lane;
  private final Loop loop;
  private Claims claims = _ -> completedFuture(Optional.of(Claims.Word.NONE));
  private Stage stage = Stage.IDLE;

  /** The last answer in this stage. */
  private Optional<Claims.Word> word = Optional.empty();

  /** The next slot as the lane went on. */
  private Optional<Long> wentOnAt = Optional.empty();

  private Optional<Long> silentSinceNanos = Optional.empty();
  private long askAtNanos;
  private boolean asking;

  OldDiskCheck(Lane lane, Loop loop) {
    this.lane = lane;
    this.loop = loop;
    askAtNanos = loop.nanoTime();
  }

  void askThrough(Claims ledger) {
    claims = ledger;
  }

  /**
   * @param pressed whether a window has reached its margin
   * @param behind whether the lane has yet to catch up with the board's seals
   */
  void review(boolean pressed, boolean behind) {
    if (stage == Stage.IDLE || stage == Stage.BEFORE) {
      Absence absence = lane.replica().absence();
      enter(
          switch (absence) {
            case NONE -> Stage.IDLE;
            case AWAITED -> Stage.BEFORE;
            case PASSED_OVER -> Stage.AFTER;
          });
    }
    lane.replica().holdForAbsent(reasonToHold(pressed));
    if (stage == Stage.BEFORE && isDue()) {
      ask(
          lane.slotAfterLog()
              .thenCompose(
                  slot -> slot.map(claims::from).orElse(completedFuture(Optional.empty()))));
    } else if (stage == Stage.AFTER && behind) {
      wentOnAt = Optional.empty();
      word = Optional.empty();
    } else if (stage == Stage.AFTER) {
      lane.machine().ifPresent(this::reviewAfter);
    }
  }

  /** Takes over a peer's doubt, as a replica must that has started since the lane went on. */
  void share(long slot) {
    if (stage == Stage.IDLE) {
      enter(Stage.AFTER);
      wentOnAt = Optional.of(slot);
    }
  }

  /** What a peer must {@link #share}. */
  Optional<Long> doubt() {
    return wentOnAt.filter(_ -> isUnsure());
  }

  /** Whether the lane may lack payments, and so must give out no slot and speak for no id. */
  boolean isUnsure() {
    return stage == Stage.AFTER;
  }

  /** A seal voids whatever was forgotten, so it waits for as long as the bond allows. */
  boolean maySeal(boolean pressed) {
    return !isUnsure() || (pressed && word.isEmpty() && isSilentFor(SILENCE_NANOS));
  }

  Optional<String> concern() {
    return isUnsure()
        ? word.flatMap(Claims.Word::slot)
            .map(FORGOTTEN::formatted)
            .or(() -> Optional.of(ASKING).filter(_ -> isSilentFor(SILENCE_NANOS)))
        : Optional.empty();
  }

  private void enter(Stage next) {
    if (next != stage) {
      stage = next;
      word = Optional.empty();
      askAtNanos = loop.nanoTime();
      silentSinceNanos = silentSinceNanos.filter(_ -> next == Stage.AFTER);
    }
  }

  private Optional<String> reasonToHold(boolean pressed) {
    if (stage == Stage.AFTER || stage == Stage.CLEARED) {
      return Optional.empty();
    }
    if (word.isPresent()) {
      return word.get().slot().map(OLD_DISKS::formatted);
    }
    return Optional.of(ASKING).filter(_ -> !isSilentFor(pressed ? SILENCE_NANOS : PATIENCE_NANOS));
  }

  private void reviewAfter(LaneMachine machine) {
    if (wentOnAt.isEmpty()) {
      wentOnAt = Optional.of(machine.nextSlot());
    }
    // A leader that has had its word may have filled the slot since, and only such a one does.
    if (word.filter(its -> its.slot().map(slot -> isFilled(slot, machine)).orElse(true))
        .isPresent()) {
      enter(Stage.CLEARED);
    } else if (isDue()) {
      ask(claims.from(wentOnAt.orElseThrow()).thenComposeAsync(this::onceCurrent, loop));
    }
  }

  private CompletableFuture<Optional<Claims.Word>> onceCurrent(Optional<Claims.Word> heard) {
    return heard.flatMap(Claims.Word::slot).isEmpty()
        ? completedFuture(heard)
        : lane.replica().awaitCurrent().thenApply(current -> heard.filter(_ -> current));
  }

  private static boolean isFilled(long slot, LaneMachine machine) {
    long window = Windows.windowOf(slot);
    return window < machine.store().archive().sealedWindows()
        ? machine
            .store()
            .read(() -> Windows.indexOf(slot) < machine.store().archive().sealed(window).used())
            .orElse(false)
        : window == Windows.windowOf(machine.nextSlot()) && slot < machine.nextSlot();
  }

  private boolean isDue() {
    return !asking && loop.nanoTime() - askAtNanos >= 0;
  }

  private boolean isSilentFor(long nanos) {
    return silentSinceNanos.filter(since -> loop.nanoTime() - since >= nanos).isPresent();
  }

  private void ask(CompletableFuture<Optional<Claims.Word>> question) {
    asking = true;
    Stage askedIn = stage;
    Optional<Long> askedFrom = wentOnAt;
    long askedAtNanos = loop.nanoTime();
    var _ =
        question.thenAcceptAsync(
            heard -> {
              asking = false;
              if (askedIn == stage && askedFrom.equals(wentOnAt)) {
                hear(heard, askedAtNanos);
              }
            },
            loop);
  }

  /** A later silence takes no word back. */
  private void hear(Optional<Claims.Word> heard, long askedAtNanos) {
    word = heard.or(() -> word);
    silentSinceNanos =
        heard.isPresent() ? Optional.empty() : silentSinceNanos.or(() -> Optional.of(askedAtNanos));
    askAtNanos = loop.nanoTime() + (word.isPresent() ? LONG_PAUSE_NANOS : PAUSE_NANOS);
  }
}
