package org.tallyway.log.intake;

import java.time.Duration;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.book.Calendar;
import org.tallyway.log.book.Figures;
import org.tallyway.log.book.Stamp;
import org.tallyway.log.clearing.Stops;
import org.tallyway.log.ids.Moment;
import org.tallyway.log.ids.RowMarks;
import org.tallyway.log.lanes.WorkingLanes;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Fate;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.log.state.Terms;
import org.tallyway.log.store.LaneStore;
import org.tallyway.log.windows.Obstacle;
import org.tallyway.log.windows.WindowKeeper;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.replication.Batcher;
import org.tallyway.replication.Outcome;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Pace;

/**
 * Replicates new rows, at the lane that this node leads. Only an applied command gives a row its
 * leaf, so no receipt leaves before a quorum has synced its decision. It works on the replica's
 * loop.
 */
final class Sequencer {
  private static final System.Logger LOG = System.getLogger(Sequencer.class.getName());

  /** What came of an offer. None of its rows has a slot from it, unless it says so. */
  sealed interface Ending {
    record Applied(List<Fate> fates) implements Ending {}

    /** The lane has an {@link #obstacle}. */
    record Blocked() implements Ending {}

    /** Its look-up grew too old in the queue. */
    record Stale(LaneStore store) implements Ending {}

    /** Some of its accounts are new, and do not fit. The other rows may be offered again. */
    record Unfit(NewAccounts.Sorted sorted, Terms terms) implements Ending {}

    /** {@code setback} gives each id's result, which may be unknown. */
    record Failed(Function<String, DecisionResult> setback) implements Ending {}
  }

  /**
   * Rows whose ids were all free at {@code lookedUp}.
   *
   * @param stops those that the rows were compared with
   * @param deadline until when they wait for a window, rather than be told to come again
   * @param ended is called once, on the replica's loop
   */
  record Offer(
      Rows rows,
      Moment lookedUp,
      Stops stops,
      Priority priority,
      long began,
      long deadline,
      Consumer<Ending> ended) {}

  /** An offer in the queue for a command, with what it holds in {@link NewAccounts}. */
  private record Submission(Offer offer, List<Hash> held) {
    Rows rows() {
      return offer.rows();
    }
  }

  /**
   * One round at a time. A round costs the same however little it carries, and so does each call
   * that it leads to at the gateways and the ledger (journal/rounds.md). A backlog goes in short
   * rounds all the same, or its oldest would leave for their banks only with its youngest.
   */
  private static final Batcher.Limits INSTANT_LIMITS =
      new Batcher.Limits(96 << 10, 1, 32, 64L << 20);

  /** About one signed batch. */
  private static final int FULL_ROUND_BYTES = 48 << 10;

  /** Each lane adds a beat between rounds, so that they do not multiply, until the wait shows. */
  private static final int MOST_BEATS = 4;

  private static final Duration REVIEW = Duration.ofMillis(20);
  private static final long WARNING_NANOS = Duration.ofMillis(500).toNanos();

  private final Lane lane;
  private final WindowKeeper keeper;
  private final Loop loop;
  private final Calendar clock;
  private final FileRoom fileRoom;
  private final RoundTimes times;
  private final NewAccounts newAccounts = new NewAccounts();
  private final Batcher<Submission, List<Fate>> instant;
  private final Batcher<Submission, List<Fate>> bulkBesideInstant;
  private final Batcher<Submission, List<Fate>> bulkAlone;

  /** Oldest first. They keep their room, so the door shuts and callers are pushed back. */
  private final List<Offer> waiting = new ArrayList<>();

  private boolean warned;

  Sequencer(
      Lane lane,
      WindowKeeper keeper,
      WorkingLanes working,
      FileRoom fileRoom,
      RoundTimes times,
      Calendar clock,
      Loop loop) {
    this.lane = lane;
    this.keeper = keeper;
    this.fileRoom = fileRoom;
    this.times = times;
    this.clock = clock;
    this.loop = loop;
    instant =
        new Batcher<>(loop, lane.replica(), INSTANT_LIMITS, new Commands())
            .at(new Pace(() -> Math.min(working.count(), MOST_BEATS), FULL_ROUND_BYTES));
    bulkBesideInstant = new Batcher<>(loop, lane.replica(), bulkLimits(2), new Commands());
    bulkAlone = new Batcher<>(loop, lane.replica(), bulkLimits(8), new Commands());
  }

  Loop loop() {
    return loop;
  }

  /** Replicates all of the rows or none. {@code disk} reads their counts first. Any thread. */
  void submit(LaneStore store, Offer offer, Executor disk) {
    var _ =
        store
            .archive()
            .ordinals()
            .tryFetch(offer.rows().tags(), disk)
            .whenComplete((_, _) -> loop.execute(() -> admit(offer)));
  }

  private void admit(Offer offer) {
    LaneMachine machine = leadingMachine().orElse(null);
    if (machine == null) {
      offer.ended().accept(new Ending.Failed(NoReceiptResults::noLeader));
      return;
    }
    Optional<Obstacle> obstacle = keeper.obstacle(machine.schedule());
    if (mustWait(offer, machine, obstacle)) {
      if (waiting.isEmpty()) {
        loop.schedule(REVIEW, this::review);
      }
      waiting.add(offer);
    } else if (obstacle.isPresent()) {
      offer.ended().accept(new Ending.Blocked());
    } else if (machine.store().behind() || sealsLag(offer)) {
      offer.ended().accept(new Ending.Failed(NoReceiptResults::overloaded));
    } else {
      times.reached(RoundTimes.Point.SCREENED, offer.priority(), loop.nanoTime() - offer.began());
      var sorted = newAccounts.sort(offer.rows().tags(), machine.store().archive().ordinals());
      boolean fit = sorted.contested().isEmpty() && sorted.shutOut().isEmpty();
      if (!fit || !batcherFor(offer.priority()).offer(new Submission(offer, sorted.rows()))) {
        newAccounts.release(sorted.rows());
        offer
            .ended()
            .accept(
                fit
                    ? new Ending.Failed(NoReceiptResults::overloaded)
                    : new Ending.Unfit(sorted, machine.terms()));
      } else {
        keeper.sealRoom().logged(offer.rows().size());
      }
    }
  }

  /** A refusal costs about as much as a payout, and would lose the row its place. */
  private boolean mustWait(Offer offer, LaneMachine machine, Optional<Obstacle> obstacle) {
    long now = loop.nanoTime();
    return now - offer.began() < Admission.PATIENCE.toNanos()
        && (obstacle.isEmpty()
            ? machine.store().lagging() || sealsLag(offer)
            : obstacle.get() == Obstacle.NO_WINDOW && now - offer.deadline() < 0);
  }

  private boolean sealsLag(Offer offer) {
    return !keeper.sealRoom().admits(offer.priority() == Priority.INSTANT);
  }

  private void review() {
    List<Offer> all = List.copyOf(waiting);
    waiting.clear();
    LaneMachine machine = leadingMachine().orElse(null);
    if (machine == null) {
      all.forEach(this::admit);
      return;
    }
    Optional<Obstacle> obstacle = keeper.obstacle(machine.schedule());
    for (Offer offer : all) {
      if (mustWait(offer, machine, obstacle)) {
        waiting.add(offer);
      } else {
        // Their counts may have left memory.
        submit(machine.store(), offer, machine.store().fetchers());
      }
    }
    warned &= !waiting.isEmpty();
    if (!waiting.isEmpty()) {
      loop.schedule(REVIEW, this::review);
      if (obstacle.isEmpty()
          && !warned
          && loop.nanoTime() - waiting.getFirst().began() >= WARNING_NANOS) {
        warned = true;
        LOG.log(
            System.Logger.Level.WARNING,
            "New payouts wait, since the lane is far behind in writing its files and seals. Check its disks and processors.");
      }
    }
  }

  private Optional<LaneMachine> leadingMachine() {
    return lane.machine().filter(_ -> lane.replica().leading());
  }

  /** Why a free id has just got no slot. Ask on the loop. */
  Obstacle obstacle() {
    return lane.machine()
        .flatMap(machine -> keeper.obstacle(machine.schedule()))
        .orElse(Obstacle.NO_WINDOW);
  }

  /**
   * Says on the loop what to answer in place of a refusal on these terms, unless one would be
   * final. Any thread.
   */
  void whenCurrent(Terms terms, Consumer<Optional<Function<String, DecisionResult>>> then) {
    loop.execute(
        () ->
            lane.replica()
                .awaitCurrent()
                .thenAccept(current -> then.accept(doubt(current, terms))));
  }

  private Optional<Function<String, DecisionResult>> doubt(boolean current, Terms terms) {
    Optional<LaneMachine> machine = lane.machine();
    if (!current || machine.isEmpty()) {
      return Optional.of(NoReceiptResults::noLeader);
    } else if (!keeper.holdsWholeHistory()) {
      Obstacle obstacle = obstacle();
      return Optional.of(id -> NoReceiptResults.blocked(id, obstacle));
    }
    return machine.get().terms().equals(terms)
        ? Optional.empty()
        : Optional.of(NoReceiptResults::termsAwaited);
  }

  /** One piece of a file to a command. */
  private static Batcher.Limits bulkLimits(int commandsInFlight) {
    return new Batcher.Limits(16 << 10, commandsInFlight, 32, 64L << 20);
  }

  /** The log is one queue, so a cash-out waits for all the bulk that is ahead of it there. */
  private Batcher<Submission, List<Fate>> batcherFor(Priority priority) {
    if (priority == Priority.INSTANT) {
      return instant;
    }
    return fileRoom.isBesideCashOuts() ? bulkBesideInstant : bulkAlone;
  }

  private final class Commands implements Batcher.Codec<Submission, List<Fate>> {
    private final IdentityHashMap<Submission, LaneStore> stale = new IdentityHashMap<>();

    @Override
    public int size(Submission submission) {
      return submission.rows().bytes();
    }

    @Override
    public byte[] encode(List<Submission> submissions) {
      List<Command.IssueTracked.Part> parts = new ArrayList<>(submissions.size());
      var marks = new RowMarks();
      int firstRow = 0;
      long absentBelow = Decoder.MAX_NUMBER;
      boolean needsAmounts =
          lane.machine().filter(its -> its.clearing().needsAmounts()).isPresent();
      for (Submission submission : submissions) {
        Moment lookedUp = submission.offer().lookedUp();
        LaneMachine machine = lane.machine().orElse(null);
        if (machine != null
            && !(machine.store().ids().isFresh(lookedUp)
                && machine.clearing().isCurrent(submission.offer().stops()))) {
          stale.put(submission, machine.store());
          continue;
        }
        absentBelow = Math.min(absentBelow, lookedUp.absentBelow());
        parts.add(submission.rows().asPart());
        marks.putAll(firstRow, submission.rows().marks());
        firstRow += submission.rows().size();
        needsAmounts |= submission.rows().needsAmounts();
      }
      // A replica without a machine does not lead, so its command goes nowhere.
      long usableFrom =
          lane.machine().map(machine -> keeper.usableFrom(machine.schedule())).orElse(0L);
      // The machine gives no slot to a row whose amount it needs and lacks.
      Figures amounts =
          needsAmounts
              ? lane.amountCipher()
                  .map(cipher -> Command.IssueTracked.encryptAmounts(parts, cipher))
                  .orElse(Figures.NONE)
              : Figures.NONE;
      return Command.WithMarks.around(
          Command.IssueTracked.join(usableFrom, absentBelow, Stamp.now(clock), parts, amounts),
          marks);
    }

    @Override
    public void complete(List<Submission> submissions, Outcome<List<Fate>> outcome) {
      int first = 0;
      for (Submission submission : submissions) {
        newAccounts.release(submission.held());
        Consumer<Ending> ended = submission.offer().ended();
        if (!stale.isEmpty() && stale.containsKey(submission)) {
          ended.accept(new Ending.Stale(Objects.requireNonNull(stale.remove(submission))));
          continue;
        }
        int end = first + submission.rows().size();
        ended.accept(
            switch (outcome) {
              case Outcome.Applied<List<Fate>>(var fates) ->
                  new Ending.Applied(fates.subList(first, end));
              case Outcome.NotLeader<?> _, Outcome.Refused<?> _ ->
                  new Ending.Failed(NoReceiptResults::noLeader);
              case Outcome.Unknown<?> _ -> new Ending.Failed(NoReceiptResults::leaderChanged);
            });
        first = end;
      }
    }
  }
}
