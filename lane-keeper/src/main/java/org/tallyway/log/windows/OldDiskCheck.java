package org.tallyway.log.windows;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.tallyway.archive.Archive;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.log.state.Terms;
import org.tallyway.protocol.window.Windows;
import org.tallyway.replication.Outcome;
import org.tallyway.replication.Replica.Absence;
import org.tallyway.replication.model.Progress;
import org.tallyway.runtime.Loop;

/**
 * Four replicas of five cannot know that their disks are the newest, so they ask the ledger. A
 * payment in a slot that they have not filled shows that they are old, and its id would be paid
 * again. See journal/asking-the-ledger-after-a-short-round.md. Used on the replica's loop.
 *
 * <p>They ask <em>before</em> they elect a leader, while the fifth can still come back and put all
 * right. They ask again <em>after</em> it, when the next slot is known exactly, and issue nothing
 * until then. Only a silent ledger lets them elect, or seal, without its word. Their leader first
 * records the {@link Doubt}, so that it binds every replica, and outlasts them all.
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
  private static final String UNHEARD =
      "The lane went on without one replica, and issues nothing until the ledger says that it lacks no payment. Start the gateways and the ledger, and give the log nodes keys/gateway.token.";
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

  /** A word counts only for the doubt that it was asked about. */
  private record Question(long version, long from) {}

  private final Lane lane;
  private final Loop loop;
  private final Runnable onNews;
  private Claims claims = _ -> completedFuture(Optional.of(Claims.Word.NONE));
  private Stage stage = Stage.IDLE;

  /** The last answer in this stage. */
  private Optional<Claims.Word> word = Optional.empty();

  /** The next slot as this replica saw the lane go on, and the version of the doubt by then. */
  private Optional<Question> wentOn = Optional.empty();

  private Optional<Question> question = Optional.empty();

  /** The ledger has no payment that the lane lacks between the question's slot and this one. */
  private long askFrom;

  /** The question that a person has answered in the ledger's place, until that is confirmed. */
  private Optional<Question> forced = Optional.empty();

  private Optional<Long> silentSinceNanos = Optional.empty();
  private long askAtNanos;
  private boolean asking;
  private boolean recording;

  OldDiskCheck(Lane lane, Loop loop, Runnable onNews) {
    this.onNews = onNews;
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
    } else if (stage != Stage.BEFORE && isUnsure()) {
      lane.machine().ifPresent(machine -> reviewAfter(machine, behind));
    } else if (stage != Stage.BEFORE) {
      turnTo(Optional.empty());
      silentSinceNanos = Optional.empty();
    }
  }

  /** Takes over a peer's doubt, which no leader may have recorded yet. */
  void share(long slot) {
    if (stage == Stage.IDLE && lane.machine().isPresent() && !recorded().isOpen()) {
      enter(Stage.AFTER);
      wentOn = Optional.of(new Question(recorded().version(), slot));
    }
  }

  /** What a peer must {@link #share}. */
  Optional<Long> doubt() {
    return wentOn.filter(_ -> stage == Stage.AFTER && !recorded().isOpen()).map(Question::from);
  }

  /** Whether the lane may lack payments, and so must give out no slot and speak for no id. */
  boolean isUnsure() {
    return stage == Stage.AFTER || recorded().isOpen();
  }

  /** A seal voids whatever was forgotten, so it waits for as long as the bond allows. */
  boolean maySeal(boolean pressed) {
    return !isUnsure()
        || (pressed && recorded().isOpen() && word.isEmpty() && isSilentFor(SILENCE_NANOS));
  }

  Optional<String> concern() {
    return question.isPresent() && isUnsure()
        ? word.flatMap(Claims.Word::slot)
            .map(FORGOTTEN::formatted)
            .or(() -> Optional.of(UNHEARD).filter(_ -> isSilentFor(SILENCE_NANOS)))
        : Optional.empty();
  }

  /** The answer to `tallyway recover`, if the lane waits for this check. */
  Optional<Progress> recover(boolean force) {
    if (!isUnsure()) {
      Optional<Question> given = forced;
      forced = Optional.empty();
      return given.map(its -> Progress.done("Forced. " + risk(its)));
    }
    if (!lane.replica().leading()) {
      return Optional.of(
          lane.replica()
              .leader()
              .map(name -> "The lane waits for the ledger. Ask its leader, " + name + ".")
              .map(Progress::refused)
              .orElse(Progress.waiting("The lane has no leader.")));
    }
    if (question.isPresent() && !force) {
      return question.map(this::risk).map(Progress::refused);
    }
    forced = question;
    return Optional.of(Progress.waiting("The lane has yet to record that."));
  }

  private String risk(Question open) {
    return "Lane %d went on without one replica, and may have forgotten payments from slot %d on%s. If it issues again, the repeat of a forgotten payout is paid again."
        .formatted(
            lane.number(),
            open.from(),
            word.flatMap(Claims.Word::slot)
                .map(", and has forgotten slot %d"::formatted)
                .orElse(""));
  }

  private Doubt recorded() {
    return Doubt.in(lane.newestTerms().orElse(Terms.NONE), lane.number());
  }

  private void enter(Stage next) {
    if (next != stage) {
      stage = next;
      question = Optional.empty();
      word = Optional.empty();
      askAtNanos = loop.nanoTime();
      silentSinceNanos = silentSinceNanos.filter(_ -> next == Stage.AFTER);
    }
  }

  private void turnTo(Optional<Question> next) {
    if (!next.equals(question)) {
      question = next;
      askAfresh(next.map(Question::from).orElse(0L));
    }
  }

  private void askAfresh(long slot) {
    askFrom = slot;
    word = Optional.empty();
    askAtNanos = loop.nanoTime();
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

  private void reviewAfter(LaneMachine machine, boolean behind) {
    Doubt doubt = recorded();
    if (stage == Stage.AFTER && (wentOn.isEmpty() || behind)) {
      wentOn = Optional.of(new Question(doubt.version(), machine.nextSlot()));
    }
    Optional<Question> own = wentOn.filter(_ -> stage == Stage.AFTER);
    if (!doubt.isOpen() && own.orElseThrow().version() < doubt.version()) {
      // A leader has had its word since.
      enter(Stage.CLEARED);
    } else if (!doubt.isOpen() && lane.replica().leading()) {
      record(doubt.replacedBy(own.map(Question::from)));
    } else if (behind) {
      turnTo(Optional.empty());
    } else {
      turnTo(
          Stream.concat(doubt.from().stream(), own.map(Question::from).stream())
              .min(Long::compare)
              .map(from -> new Question(doubt.version(), from)));
      pursue(machine, doubt);
    }
  }

  private void pursue(LaneMachine machine, Doubt doubt) {
    Optional<Long> named = word.flatMap(Claims.Word::slot);
    Optional<Long> filledBelow = named.flatMap(slot -> endOfFilled(slot, machine));
    // With no doubt on record, only a leader that has had its word can have filled the slot.
    if (forced.equals(question)
        || (word.isPresent() && named.isEmpty())
        || (filledBelow.isPresent() && !doubt.isOpen())) {
      if (!doubt.isOpen()) {
        enter(Stage.CLEARED);
      } else if (lane.replica().leading()) {
        record(doubt.replacedBy(Optional.empty()));
      }
      return;
    }
    filledBelow.ifPresent(this::askAfresh);
    if (isDue()) {
      ask(claims.from(askFrom).thenComposeAsync(this::onceCurrent, loop));
    }
  }

  private void record(Command news) {
    if (!recording) {
      recording = true;
      var _ =
          lane.replica()
              .submit(news.toBytes())
              .thenAcceptAsync(
                  outcome -> {
                    recording = false;
                    if (outcome instanceof Outcome.Applied) {
                      onNews.run();
                    }
                  },
                  loop);
    }
  }

  private CompletableFuture<Optional<Claims.Word>> onceCurrent(Optional<Claims.Word> heard) {
    return heard.flatMap(Claims.Word::slot).isEmpty()
        ? completedFuture(heard)
        : lane.replica().awaitCurrent().thenApply(current -> heard.filter(_ -> current));
  }

  /** The first slot after this one that its window lacks. Empty if it lacks this one. */
  private static Optional<Long> endOfFilled(long slot, LaneMachine machine) {
    long window = Windows.windowOf(slot);
    Archive archive = machine.store().archive();
    Optional<Long> end =
        window < archive.sealedWindows()
            ? machine.store().read(() -> Windows.firstSlot(window) + archive.sealed(window).used())
            : Optional.of(machine.nextSlot()).filter(next -> Windows.windowOf(next) == window);
    return end.filter(below -> slot < below);
  }

  private boolean isDue() {
    return !asking && loop.nanoTime() - askAtNanos >= 0;
  }

  private boolean isSilentFor(long nanos) {
    return silentSinceNanos.filter(since -> loop.nanoTime() - since >= nanos).isPresent();
  }

  /** Silence counts from the asking, since a ledger that is slow can hold a question for long. */
  private void ask(CompletableFuture<Optional<Claims.Word>> answer) {
    asking = true;
    Stage askedIn = stage;
    Optional<Question> asked = question;
    silentSinceNanos = silentSinceNanos.or(() -> Optional.of(loop.nanoTime()));
    var _ =
        answer.thenAcceptAsync(
            heard -> {
              asking = false;
              if (askedIn == stage && asked.equals(question)) {
                hear(heard);
              }
            },
            loop);
  }

  /** A later silence takes no word back. */
  private void hear(Optional<Claims.Word> heard) {
    word = heard.or(() -> word);
    silentSinceNanos = silentSinceNanos.filter(_ -> heard.isEmpty());
    askAtNanos = loop.nanoTime() + (word.isPresent() ? LONG_PAUSE_NANOS : PAUSE_NANOS);
    if (heard.isPresent()) {
      onNews.run();
    }
  }
}
